# PAY-50: a payment that was replaced at a higher fee looked unpaid

**Found by** a model tester of 639ee01, in the explorer. Reading the other clients showed the same fault in each.

| Client | Before | Now |
|---|---|---|
| Explorer | "Before paying again, cancel it" | Links to the finalized payment with that nonce, or else to the sender |
| `status`, without a record | Exit 1: "has not executed" | Exit 3, and names the replacement |
| Rust client, `send`, `resume` | Took the replacement for an independent payment, and **signed again** | `ClientError::Repriced`; exit 3 |
| SDK, local account | `PaymentReplacedError`, or signed again | The replacement's receipt |

**Cause.** Every client took another hash with the same nonce for another payment. Only the SDK's path for browser wallets compared the calls.

**Why the clients differ.** The SDK ends a call with 16 random bytes, so an equal call is the same payment. The Rust client randomizes only the signature, so two processes can sign equal calls for two payments.
An equal call at an equal fee is such a race, and is still signed again. At a higher fee it can be either, so the client neither signs again nor reports success.

**Limits.** The search covers the sender's 32 newest payments, and with the signed bytes also 256 blocks. Beyond those, the error says that the other transaction may be this one, and no longer that nothing was sent.

**Tests.** Three in `payment-lookups.test.ts`.
