# PAY-38: one endpoint made `sendMessage` sign a cancelled payment again

Found by a model tester of the clients, with `1-liar-revives-cancelled-payment.mjs`. It is the rest of PAY-19.

**Symptom.** `cancelPayment` gave `cancelled`. One endpoint listed the cancellation among the wallet's messages, and the waiting call signed again and paid.

**Cause.** The rival's nonce and receipt were proved, but that it was a payment rested on the unproved list.

**Fix.** A rival is a payment only if its proved receipt has a message. The SDK's search of blocks never calls a rival a payment, and the Rust client reads the signed bytes.

**Test.** "an endpoint that lists a cancellation as a message does not make it a rival payment" in `payments.test.ts`, which failed before the fix. The case passes.

**Cost.** None.
