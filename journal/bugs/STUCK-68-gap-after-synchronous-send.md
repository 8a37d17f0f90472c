# STUCK-68: an unconfirmed synchronous send left a permanent nonce gap

Found by a model tester of the clients, with `6-sync-send-leaves-permanent-nonce-gap.mjs`.

**Symptom.** Over `createTransport` with a `nonceManager`, one `sendTransactionSync` met unready nodes. Every later transfer then timed out on the healthy network.

**Cause.** The transport answered error 4 and forgot the bytes. viem takes that code for an admission, so its manager kept the nonce.

**Fix.** After error 4 of a synchronous send the transport keeps the bytes, like those for which it has returned a hash, and submits them before the account's next transaction.

**Rejected.** Error 5 would claim that no node has the bytes, which is unknown after a timeout.

**Test.** "an unconfirmed synchronous send keeps its nonce, and is submitted again" in `transport.test.ts`, seen to fail without the fix. The case passes.

**Cost.** Such a transaction now executes with the account's next one, as its error said it could. To abandon it, send another with its nonce.
