# STUCK-29: a held receipt hides a replacement from viem (open)

Found by a model tester of the clients. If a transaction is cancelled while viem's `waitForTransactionReceipt` waits over plain HTTP, `onReplaced` never
fires and the wait times out.

**Cause.** viem reads the sender and nonce only after its first receipt request. The node holds that until the transaction is dropped and unknown.

No fix was built. These were considered:

| Option | Objection |
|---|---|
| Return a dropped transaction from `eth_getTransactionByHash` | It would look pending, which is a wrong answer |
| Hold only ordered transactions | Under overload, every waiting wallet would download blocks (`wallet-requests.md`) |
| End the hold when another transaction uses the nonce speculatively | The most promising. It helps only if the client's next request precedes finality |

**Test.** An expected failure in `rpc-sending.test.ts`.
