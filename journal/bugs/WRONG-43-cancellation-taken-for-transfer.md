# WRONG-43: the SDK took a cancellation for a plain transfer

A model tester of the clients gave the lead, from reading. Its test reproduced it on a devnet.

**Symptom.** With one URL, `resumePayment` of a cancelled plain transfer from `findPayment` succeeded.

**Cause.** A wallet can sign a call again, so a transaction with the payment's nonce and data counted as the payment. Only the data of `sendMessage` is unique.

**Fix.** If the payment's bytes are known, the recipient and the value must be equal too, in the search of blocks and in that of the wallet's messages.

**Test.** "a cancellation is not taken for a plain transfer, although both have no data" in `payments.test.ts`, which failed before the fix.

**Cost.** None.
