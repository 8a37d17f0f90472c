# STUCK-40: an outage ended a cancellation, and a wallet's prompt blocked all sends

Model testers of the SDK listed both as leads, and the tests below reproduced them.

| Symptom | Cause | Fix | Test in `payments.test.ts`, which fails without the fix |
|---|---|---|---|
| `cancelPayment` threw at once in a brief outage | Its reads of the nonce and the gas price ran once | They repeat until its timeout | "a cancellation outlasts a brief outage" |
| While a wallet's prompt was open, no send of the account ended, whatever its timeout or signal | The queue of signers and the wallet's requests had no limit. STUCK-33 had limited only the forced queue | One function limits both queues and each request to the wallet | "an unanswered wallet prompt holds no call past its limit" |

A call that ends in the queue has signed nothing. One that ends at the prompt is unresolved, and `onSigned` still gets a late hash.

**Cost.** A user who takes longer than the timeout to confirm gets `PaymentUnresolvedError`, where the call used to wait.
