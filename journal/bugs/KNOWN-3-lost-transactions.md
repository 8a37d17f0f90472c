# KNOWN-3: an acknowledged transaction died with its node

Admitted in `independent-check.md` and `transaction-outcomes.md`, and reproduced by a model developer on real processes.

| Item | Result |
|---|---|
| It dies with its node, and then has the status null | Reproduced and fixed, below |
| A batch's success does not say whether it was stored | Fixed: every hash now means that the transaction is on the node's disk, or ordered if that disk is slow (PAY-42) |
| A `dropped` one can still execute through another node | Follows from the design. Signed bytes are valid until their nonce is used, and anyone can force them in, so no node can revoke them. `dropped` names what this node will do, and only `nonceUsed` is permanent |

**Cause.** The pool was in memory only. A restart also lowered the pending nonce, so the sender's next payment took the lost one's place.

| Option | Verdict |
|---|---|
| Answer only after ordering | Not built. A gapped transaction, or any during a stall, could never get its hash, and viem would throw for a payment that then executes |
| Copy each transaction to other nodes | Not built. It needs a new message, and a quorum that can be down |
| **A log on the node's disk, unless the transaction is ordered first** | Built |

**Fix.** The RPC server appends to a segment log before it answers, with one sync for all concurrent sends. If the write fails or takes 100 ms, ordering counts instead, and
with neither the answer is error 4. Once a second it forgets what has left the pool, and records each drop, so that a restart does not bring back an expired
transaction. After a restart, requests wait until the log is admitted again. What admission then refuses, and what is over 10 minutes old, gets the status `dropped`.

A node that never comes back still takes its unordered transactions along. That is about one block time's worth, or more in a stall; nothing about them was final.

**Tests.** "Acknowledged transactions keep their nonces and execute" in `rpc-restarts.test.ts`, seen to fail without the fix, and three tests of the files in `transaction_log/store.rs`.

**Cost.** A single send waits for one disk sync. The files take up to twice the pooled bytes and 20 MiB. The effect on the benchmark's workloads was not measured.
