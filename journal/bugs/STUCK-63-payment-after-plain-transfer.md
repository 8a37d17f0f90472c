# STUCK-63: an unaffordable payment after a plain transfer blocked its account

Found by a model tester of STUCK-58's fix, with `3-transfer-then-payment-blocks-account.mjs`.

**Symptom.** After a pending transfer of 60% of the balance, `sendMessage` signed another 60%. Nodes refused it, and later payments failed with "insufficient funds".

**Cause.** Only payments recorded their cost, although a transport's transactions share their nonces.

**Fix.** A transport's submission records its cost too, and restores the earlier one if it is refused.

**Test.** "a payment that the balance no longer covers after a pending plain transfer is not signed" in `payments.test.ts`, which failed before the fix. The case passes.

**Cost.** None.
