# SEC-49: a notice of new verifiers ran although nothing was committed

Found by a model tester of STUCK-74's fix, with `2-notice-runs-while-rollup-is-stopped.mjs`. KNOWN-4's journal had named the limit, but the promises had not.

**Symptom.** After a revocation a second verifier stopped, and users sent a transfer every 2 s. With a delay of 300 blocks, new verifiers took effect before a withdrawal was committed.

**Cause.** The pause reads the age of the newest input, and otherwise waits for a half-full cap. By the tester's calculation, one small input in each period keeps the notice
running for 18 hours with 50 ms blocks, and for all 7 days with 1 s blocks at a depth of 12.

**STUCK-74's fix widened it**, because a few large batches no longer paused the notice. That fix is reverted.
`new_verifiers_wait_while_a_few_uncommitted_batches_fill_half_of_the_cap` failed with it.

**Still open** below half of the cap. The age of the oldest uncommitted input would end both bugs. Settlement does not store it, so it needs a new snapshot format, and was not built.
`new_verifiers_wait_while_a_rollup_gets_small_inputs_and_commits_none` is expected to fail.
