# WRONG-65: one endpoint's false refusal became the cause of a timeout

**Found by** a model tester of [STUCK-88's fix](STUCK-88-fast-endpoint-cancels-slow-submission.md), which caused it.

**Symptom.** With the sequencers paused, three endpoints admitted a payment and one refused it as underpriced. In 6 of 6 commands, `send` said that the base fee had risen, and advised a cancellation.

**Cause.** Each endpoint's resubmissions recorded their own errors. The broadcast before them had reported one only if no endpoint admitted the bytes.

**Failed attempt.** The first fix ignored only refusals. A model tester got the same advice with code -32005, which counts as an unavailable endpoint.

**Fix.** An error is recorded only if no endpoint has admitted the transaction in the last three retry intervals.

**Test.** `one_refusal_does_not_explain_the_timeout_of_an_admitted_payment` fails without the fix.

**Cost.** A true refusal of an admitted transaction is named 4.5 s later by default. If every correct endpoint takes longer than that for a submission, a false one can still be named.
