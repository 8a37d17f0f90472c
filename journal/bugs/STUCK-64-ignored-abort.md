# STUCK-64: wallet actions ignored their abort signal while endpoints hung

A lead of a model tester, which a model developer reproduced with a hung endpoint.

**Symptom.** `sendMessage` with a signal that was aborted after 100 ms threw an `EndpointError` after 5 s.

**Cause.** Only the waits watched the signal. The reads before the signature and the first submission did not, nor the first reads of `forceTransaction` and `cancelPayment`.

**Fix.** Those steps end at an abort. Before the signature the error is the signal's reason, and after it `PaymentUnresolvedError`. The search for the account's next free nonce still runs to its
end, because it changes the reservations that the next signer reads. It asks nodes only if they have overlooked an earlier transaction of this process.

**Test.** "an abort ends a wallet action while every endpoint hangs" in `payments.test.ts`. Without the fix its first case timed out.

**Cost.** None. An abandoned request runs until its own timeout.

## Other leads

| Lead | Result on a loaded devnet |
|---|---|
| A cancellation through a browser wallet may prompt for up to 65,536 nonces | Not a bug. It prompts once for each unused nonce up to the payment's, without which the cancellation cannot execute: 6 times for a gap of 5. A rejection ended it after the first prompt, as unresolved |
| `resumePayment` is very slow for a wallet with 110 messages | Slow, but no hang. If a plain transfer has taken the nonce, it reads each later payment: 4 s for 110, and 36 to 41 s with payloads of 100 kB. The verdict was right. An executed payment took under 0.4 s |
