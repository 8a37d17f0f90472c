# STUCK-67: `sendMessage` ignores the account's `nonceManager` (open)

Found by a model tester of the clients, with `5-sendmessage-ignores-nonce-manager.mjs`.

**Symptom.** A payment and a concurrent `sendTransaction` of one wallet client took one nonce in 11 of 20 rounds, and the transfer failed. Once it got a hash and its wait timed out. No false success was seen.

**Cause.** The transport reserves a nonce only when it gets the signed bytes, and the manager knows nothing of the payment.

**Failed attempt.** In `af97849` a payment consumed its nonce from the manager, and the case passed. A model tester of that fix found four regressions, which were worse than the bug, so it was undone:

| Case | Regression |
|---|---|
| `3-old-viem-nonce-gap.mjs` | viem 2.40.0 does not take a nonce back, so one failed signature blocked all later payments |
| `4-sendmessage-inherits-wallet-endpoint.mjs` | The manager shares a transfer's read, so one node could delay the payment past its abort, or choose its nonce |
| `5-failed-transfer-strands-payment.mjs` | A concurrent transfer that failed left the payment above a gap |
| `6-unresolved-payment-blocks-managed-account.mjs` | A payment that reached no node left a permanent gap |

**Rejected.** Reserving a nonce at each fill would leave such a gap after any transaction that is only prepared, also without a manager.

**Test.** "a payment skips a nonce that the account's nonceManager has given out" in `payments.test.ts` is expected to fail.
