# STUCK-77: `sendMessage` ignored its limits while a local account's signer worked

Found by a model tester of the fix of STUCK-64, with `10-abort-ignored-while-signing.mjs`.

**Symptom.** With a signer that takes 8 s, the call ended 7.6 s after its abort, and then submitted the payment.

**Cause.** Only a browser wallet's prompt had the call's timeout and signal.

**Fix.** Each local signature has them too, also a cancellation's. A late one is discarded, so nothing is sent.

**Test.** "a signer that does not answer holds no call past its limit" in `payments.test.ts`, which timed out without the fix. The case passes.

**Cost.** A signer that answers over a second after `timeoutMs` now fails the call.
