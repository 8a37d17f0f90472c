# STUCK-74: promptly committed batches postponed new verifiers

A model tester gave the lead, from reading. It was reproduced in settlement, and not tried on real processes.

**Symptom.** Where a minority of verifiers can stop a rollup, as with 3 of 4 or after a revocation, new verifiers never took effect while three quarters of the cap
were in use, although every batch was committed three blocks later. Any of the rollup's nodes can declare that much gas for free.

**Cause.** KNOWN-4's fix took a half-full cap as a sign that a verifier withholds commitments while it keeps adding input.

**A fix that was reverted.** `1dc44c4` let half of the cap pause the notice only with at least as many uncommitted blocks as the period has base blocks. A notice then ran
beside a few large batches that were never committed ([SEC-49](SEC-49-notice-without-commitments.md)), which is worse than one that is postponed. A lying leader could also still fill the whole cap.

**Still open.** The age of the oldest uncommitted input would be exact, but settlement does not store it, so that needs a new snapshot format and was not built.
`batches_that_are_committed_promptly_do_not_postpone_new_verifiers` is expected to fail.
