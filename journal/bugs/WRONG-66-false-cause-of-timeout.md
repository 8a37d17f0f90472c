# WRONG-66: one endpoint can choose or hide the cause of a timeout (open)

**Found by** a model tester of [WRONG-65's fix](WRONG-65-refusal-explains-timeout.md), with the sequencers paused. Each case showed in 2 of 2 runs.

**Symptom.** One endpoint answered the polls for a receipt with "max fee per gas less than block base fee", and `send` advised a cancellation. In a second case, three endpoints refused a payment
because their pools were full, one claimed to admit it, and the timeout named no cause. The exit code was 3 in both, and neither can cause a second payment.

**Cause.** The polls record every endpoint's error, and `is_underpriced` searches the text of the whole timeout. The second case comes from WRONG-65's fix, in which one admission outweighs every refusal.

**Not attempted.** A cause should need two endpoints that agree on it, and `is_underpriced` should hold only for a refusal of the submission.

**Test.** "One endpoint's false error is not given as a timeout's cause", in `known-issues.test.ts`, is expected to fail. It covers the first case.
