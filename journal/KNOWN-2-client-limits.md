# KNOWN-2: limits of the clients that the journal admitted

A model tester of 8b6a3d3 collected these from `payment-identity.md`, `typescript-payments.md` and `freezing.md`, and read the
clients for the leads below. None has a case.

| Admitted | State |
|---|---|
| A client signs again on an unproved "replaced" | Fixed with PAY-4 and PAY-19 |
| The SDK believes a lone endpoint | Fixed with WRONG-7, for a chain with three endpoints or more |
| `--force` silently replaces another pending payment | It names the nonce (STUCK-8). Replacing is its purpose, and the replaced payment is reported as such |
| A send from a frozen rollup waits out its timeout | Nodes now refuse its gas estimate, so no client signs it |
| A browser wallet that ignores the nonce escapes a cancellation | Open. See below |

A wallet that signs with another nonce and shows the transaction to nobody holds bytes that no cancellation can name. Until
it submits them, the nodes' answers are those for a wallet that kept the nonce and lost the transaction. Never reporting `cancelled`
would leave that common case unresolved until the message's deadline. The test "a payment is not called cancelled if a browser wallet
gave it another nonce" in `sdk/typescript/test/payments.test.ts` is marked as expected to fail.

| Lead | State |
|---|---|
| A backfill that ends between error 4444 and the read of `earliestBlock` looks like "replaced" | Both clients read `earliestBlock` before and after the lookup that they believe. There is no test |
| Hung endpoints extend an SDK wait past its timeout | A read ends 1 s after the timeout, and the search for a cause after one more. Test: "hung endpoints do not extend a wait to the request timeout" |
| The SDK needs Node.js 20.3, for `AbortSignal.any` | `engines` and the README say so |
| `waitForOutcome` subscribes once for each message of a transaction | Unchanged; it costs only time |
