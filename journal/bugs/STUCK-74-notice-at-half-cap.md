# STUCK-74: promptly committed batches postponed new verifiers

A model tester gave the lead, from reading. It was reproduced in settlement, and neither it nor its fix was tried on real processes.

**Symptom.** Where a minority of verifiers can stop a rollup, as with 3 of 4 or after a revocation, new verifiers never took effect while three quarters of the cap
were in use, although every batch was committed three blocks later. Any of the rollup's nodes can declare that much gas for free.

**Cause.** KNOWN-4's fix took a half-full cap as a sign that a verifier withholds commitments while it keeps adding input.

**A fix that was reverted.** `1dc44c4` let half of the cap pause the notice only with at least as many uncommitted blocks as the period has base blocks. A notice then ran
beside a few large batches that were never committed ([SEC-49](SEC-49-notice-without-commitments.md)), which is worse than one that is postponed. A lying leader could also still fill the whole cap.

**Fix.** The age of the oldest uncommitted input, from SEC-49's fix, replaces that sign. The amount of input pauses a notice only at 1.5 times the cap, where withdrawals begin to compete for the capacity that is reserved for
forced items. Slots stop at the cap, so no node of the rollup and no sequencer can reach that with batches.

**Tests.** `batches_that_are_committed_promptly_do_not_postpone_new_verifiers` and `a_leader_that_fills_the_cap_before_each_check_does_not_postpone_new_verifiers` fail without the fix.
`new_verifiers_wait_while_a_few_uncommitted_batches_fill_half_of_the_cap`, which failed with the reverted fix, passes.

**Limit.** Forced items of half a cap, by default 5 billion gas or 16 MiB that are uncommitted at each check, still pause the notice beside a full cap of batches.
