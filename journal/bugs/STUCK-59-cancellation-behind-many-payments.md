# STUCK-59: `cancelPayment` made no progress behind 65 stuck payments

Found by a model tester of the clients, with `8-cancel-fails-behind-64-payments.mjs`.

**Symptom.** Without sequencers, cancelling the newest of 66 payments forced nothing, on every call.

**Cause.** The limit on filled nonces kept the highest 65, and the first of them waited for a nonce that nobody used.

**Fix.** It starts at the first nonce that is not final, as the Rust client does. Only a gap of over 65,536 unused nonces, which no node would pool, is refused, by name.

**Test.** "a payment is cancelled above any number of unfinalized nonces" in `payments.test.ts`, which failed before the fix. The case passes.

**Cost.** One signature for each lower nonce. Forcing takes about half a second for each, so a long queue needs a longer timeout or several calls.
