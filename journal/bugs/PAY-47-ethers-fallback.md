# PAY-47: equal payments through ethers' `FallbackProvider` share a receipt (open)

Found by a model tester of the clients, with `2-ethers-fallback-payments-vanish.mjs`.

**Symptom.** Over four WebSockets, 20 consecutive equal transfers all got a successful receipt, and 5 paid. Over HTTP, with three at a time, 11 succeeded and 5 paid.

**Cause.** The provider caches its nonce for 250 ms, so it signs the same bytes again. It reads the nonce and the block number from two random endpoints, sends the bytes to all, and takes
any one success. A node that has given out no nonce sees none of PAY-25's signs, and answers a retry.

**Attempt.** A build had the strictest rule: each node refused every repeat within a second, whatever it had given out.

| Three runs on a loaded machine | Successes | Paid |
|---|---|---|
| WebSockets | 15, 15, 12 | 11 each |
| HTTP | 5 each | 5 each |

So it only narrows the bug. Each node lets one of the equal calls succeed, but nodes do not agree on which, and ethers needs one success for each. It would also refuse the immediate retry of
a sender that counts its own nonces, which 8b6a3d3 promises to answer with the hash. Over HTTP, those are the same two requests. It was dropped.

**Not built.** Holding every send for 250 ms would outlast the cache, but not for concurrent sends, and would delay all clients.

**Test.** "of equal payments through ethers' FallbackProvider, only one succeeds" in `known-issues.test.ts` is expected to fail.

**Users** are safe with ethers' `NonceManager`, which counts its own nonces, or with one endpoint.
