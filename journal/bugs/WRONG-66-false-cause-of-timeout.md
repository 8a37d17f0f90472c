# WRONG-66: one endpoint could choose or hide the cause of a timeout

**Found by** a model tester of [WRONG-65's fix](WRONG-65-refusal-explains-timeout.md), with the sequencers paused. Each case showed in 2 of 2 runs.

**Symptom.** One endpoint answered the polls for a receipt with "max fee per gas less than block base fee", and `send` advised a cancellation. In a second case, three endpoints refused a payment
because their pools were full, one claimed to admit it, and the timeout named no cause. The exit code was 3 in both, and neither can cause a second payment.

**Cause.** The polls record every endpoint's error, and `is_underpriced` searches the text of the whole timeout. The second case comes from WRONG-65's fix, in which one admission outweighs every refusal.

**Fix.** A poll keeps each endpoint's latest error, and records one only if another endpoint has the same, or if a majority fails and no two agree. That replaces WRONG-65's rule about admissions.
`ClientError::Timeout` carries its cause as a value. No text decides that a payment is underpriced: after a refusal the client compares its own fee cap with a base fee that two endpoints reach.
The SDK searched the error's text too, and believed one node's drop reason. It now makes the same comparison, and its cause is an `UnderpricedError`.

**Remains.** If a majority fails with different errors, the named one can be a liar's. It gives no advice.

**Tests.** "One endpoint's false error is not given as a timeout's cause", and "one endpoint's false admission does not hide a timeout's cause", in `payment-lookups.test.ts`.
