# STUCK-66: after any pruning, the SDK could not cancel a found or old payment

Found by a model tester of the clients, with `3-sdk-cancel-never-resolves-with-retention.mjs`.

**Symptom.** On a network with a retention, `cancelPayment` threw `PaymentUnresolvedError` for ever, although its cancellation was final. The payment came from `findPayment`,
whose `firstBlock` is 0, or was stored for longer than the retention.

**Cause.** The lookup of the payment's own receipt came first, and its error 4444 ended the verdict before the search for another transaction with its nonce. The Rust client searches in that case.

**Fix.** The search runs after that error too. A proof decides, and without one the error stands, so a pruned node still never counts as denying the receipt.

**Test.** "pruned history hides no proved cancellation or rival, and rules out no payment" in `payments.test.ts`, seen to fail without the fix. The case passes, also with `--stored`.

**Cost.** A pruned node is asked for the sender's messages in each poll. If a plain transfer or another client's cancellation took such a payment's nonce, it stays unresolved.
