# STUCK-74: promptly committed batches postponed new verifiers

A model tester gave the lead, from reading. It was reproduced in settlement, and not tried on real processes.

**Symptom.** Where a minority of verifiers can stop a rollup, as with 3 of 4 or after a revocation, new verifiers never took effect while three quarters of the cap
were in use, although every batch was committed three blocks later. Any of the rollup's nodes can declare that much gas for free.

**Cause.** KNOWN-4's fix took a half-full cap as a sign that a verifier withholds commitments while it keeps adding input.

**Fix.** Under rules version 3, half of the cap pauses the notice only with at least as many uncommitted blocks as the period has base blocks, 332 by default.
Input above the whole cap pauses it with any number, because a forced withdrawal may then not fit. A withholding verifier must still add a block in each period,
so it delays a withdrawal by at most 2,048 periods, as before. With a period above 2,048 blocks, that bound grows, up to twice.

**Tests.** `batches_that_are_committed_promptly_do_not_postpone_new_verifiers` failed before the fix. `new_verifiers_wait_while_a_few_forced_batches_exceed_the_cap`
guards the other condition.

## Still open

A lying leader can fill the whole cap before each check and add a forced item, or make that many blocks. Governors can replace it at once.
The age of the oldest uncommitted input would be exact, but settlement does not store it, so that needs a new snapshot format and was not built.
`a_leader_that_fills_the_cap_before_each_check_does_not_postpone_new_verifiers` is expected to fail.
