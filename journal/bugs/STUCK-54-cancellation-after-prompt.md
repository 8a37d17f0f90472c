# STUCK-54: `cancelPayment` gave up if the payment executed during the wallet's prompt

A model noticed it while reading the SDK, and its test reproduced it on a devnet.

**Symptom.** A browser wallet's cancellation got "nonce too low". The call threw `PaymentUnresolvedError` at once, although the payment was final.

**Cause.** Every error of the wallet ended the call.

**Fix.** If the wallet fails without a rejection, and two endpoints then report the nonce as taken, the call waits for the proved result. It fills no lower nonce.
Any other failure still ends it at once. A local account's refusals never ended the wait, in either client.

**Tests.** In `payments.test.ts`: "a cancellation whose nonce the payment takes during the wallet's prompt is too late", which failed before the fix, and
"a cancellation that the wallet fails to send names the cause, and fills no lower nonce".

**Cost.** While no sequencer orders a pooled payment, its refused cancellation lasts until the timeout.
