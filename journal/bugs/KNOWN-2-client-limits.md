# KNOWN-2: limits of the clients that the journal admitted

A model tester of 8b6a3d3 collected these from `payment-identity.md`, `typescript-payments.md` and `freezing.md`, and read the
clients for the leads below. None has a case. The tests named in quotes are in `sdk/typescript/test`.

| Admitted | State |
|---|---|
| A client signs again on an unproved "replaced" | Fixed with PAY-4 and PAY-19. PAY-27 and PAY-28 cover a proved one |
| A browser wallet that ignores the nonce escapes a cancellation | Reproduced and fixed; see below |
| The SDK believes a lone endpoint | Fixed with WRONG-7 and WRONG-28 for a chain with three endpoints or more. With two, SDK-10 promises an answer while one hangs, and that answer can only be the other's. Proved reads need no second endpoint |
| `--force` silently replaces another pending payment | It names the nonce (STUCK-8). CLI-5 promises the replacement, because a forced transaction behind an unordered one is skipped. The loser's command signs again, or reports that it can never execute |
| A send from a frozen rollup waits out its timeout | Nodes now refuse its gas estimate, so no client signs it. `operations/freezing.rs` asserts the error |

## A wallet that ignores the nonce

Such a wallet holds bytes that no cancellation can name. Until it submits them, the nodes answer as they do for a wallet that kept the
nonce and lost the transaction. `cancelPayment` took the use of the requested nonce as proof, said `cancelled`, and the payment then executed.

Without the signed bytes, `cancelled` now needs the proved receipt of a cancellation in a block from after the message's deadline, and
then a complete search of the sender's messages. Block times do not decrease, and the gateway refuses a send after its deadline. If the
requested nonce is already used, a later call sends one more empty transaction to get that receipt. It first asks the wallet itself for the
transaction, which shows the real nonce and avoids the wait.

Rejected: a check of the nonce in the gateway needs new rules, and protects no older network. A base header's time does not bound the time
of a rollup's uncommitted blocks.

Tests, which both failed before the fix: "a payment is not called cancelled if a browser wallet gave it another nonce", which was marked as
expected to fail, and "a payment of unknown nonce is cancelled after its deadline". The wallet of "a browser wallet's rejection sends nothing,
and a payment that it lost is cancelled" now shows its transaction, since the old expectation was this bug.

**Cost.** If neither a node nor the wallet shows the transaction, the payment stays unresolved until its deadline, by default an hour, and for
ever with `deadlineMs: 0`.

## Leads

| Lead | State |
|---|---|
| A backfill that ends between error 4444 and the read of `earliestBlock` looks like "replaced" | Both clients read `earliestBlock` before and after the lookup that they believe. The SDK's test is "a backfill that ends during a lookup does not make a payment count as replaced", which fails without the second lookup. The Rust client has `a_backfill_that_ends_during_a_lookup_does_not_hide_a_receipt`, not run without it |
| Hung endpoints extend an SDK wait past its timeout | A read ends 1 s after the timeout, and the search for a cause after one more. Test: "hung endpoints do not extend a wait to the request timeout" |
| The SDK needs Node.js 20.3, for `AbortSignal.any` | It no longer uses that function; see STUCK-53 |
| `waitForOutcome` subscribes once for each message of a transaction | By reading, 300 messages opened 1,200 WebSockets. `waitForOutcomes` now waits for them in turn. Test: "a wait for many outcomes subscribes to one message at a time", which counted 1,200 with concurrent waits |
