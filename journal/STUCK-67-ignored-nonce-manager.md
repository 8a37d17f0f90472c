# STUCK-67: `sendMessage` ignored the account's `nonceManager`

Found by a model tester of the clients, with `5-sendmessage-ignores-nonce-manager.mjs`.

**Symptom.** A payment and a concurrent `sendTransaction` of one wallet client took one nonce in 11 of 20 rounds, and the transfer failed.

**Cause.** The transport reserves a nonce only when it gets the signed bytes, and the manager knew nothing of the payment.

**Fix.** An unforced payment consumes a nonce from the account's manager, which is given the SDK's own next nonce as its reading. The nonce goes back if nothing was sent.

**Rejected.** Reserving a nonce at each fill would leave a gap after any transaction that is only prepared, also without a manager.

**Test.** "a payment takes its nonce from the account's nonceManager, and returns it if nothing is sent" in `payments.test.ts`, seen to fail without the fix. The case passes all 20 rounds.

**Cost.** With a manager, a payment waits behind a lower nonce whose transaction is never sent, as viem's own do. It is then unresolved until that nonce is used, or the payment is cancelled.
