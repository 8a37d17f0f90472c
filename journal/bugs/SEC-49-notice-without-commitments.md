# SEC-49: a notice of new verifiers ran although nothing was committed

Found by a model tester of STUCK-74's first fix. KNOWN-4's journal had named the limit, but the promises had not.

**Symptom.** After a revocation a second verifier stopped, and users sent a transfer every 2 s. With a delay of 300 blocks, new verifiers took effect before a withdrawal was committed.

**Cause.** The pause read the age of the newest input, and otherwise waited for a half-full cap. By the tester's calculation, one small input in each period kept the notice
running for 18 hours with 50 ms blocks, and for all 7 days with 1 s blocks at a depth of 12. Settlement did not store the age of the oldest input.

**Fix.** Under rules version 3, settlement stores the base height of each uncommitted input, and the notice pauses when the oldest has waited for one period. That also ends [STUCK-74](STUCK-74-notice-at-half-cap.md).

- It counts blocks, as the notice does. An input's timestamp is the leader's choice, and ages during a stop of the log.
- No height is stored before version 3, so every validator has the same state at the activation, whenever it restarted or was upgraded. An input without a height counts as late, which can cost one period.
- Snapshot format 3 is the heights followed by format 2. It is written only under rules version 3. Until then old and new programs must list the same hashes, because a joining validator needs f+1 equal ones.

**Failed attempts.** STUCK-74's first fix widened this bug, and was reverted. The heights first followed the rest of the snapshot, which broke `altered_snapshot_that_only_one_peer_lists_is_refused`: it alters the last byte, and needs the result to decode.

**Tests.** These fail without the fix: `new_verifiers_wait_while_a_rollup_gets_small_inputs_and_commits_none`, `new_verifiers_wait_while_commitments_trail_the_input_by_more_than_the_period` and
`new_verifiers_wait_for_an_input_from_before_version_3`, which has a reorg across the activation. Their harness applies every block to a decoded snapshot too, and compares the results.
`snapshots_before_rules_version_3_keep_the_bytes_of_format_2` has hashes from the code before the fix.

**On real processes.** A devnet with a delay of 1,200 blocks got a revocation, a stopped verifier and a transfer every 2 s. Before the fix, the new verifiers took effect on time. With it, all four validators
postponed them from height 1,228 to 1,828, two of them after a restart, and they took effect once the verifier was back. The same held on a devnet of `8b6a3d3` that was upgraded node by node, activated
version 3 during the notice, and had five restarts of validators. The audit passed in both.

**Cost.** A new snapshot format, and 8 bytes for each uncommitted block in each state. If a minority can stop a rollup whose commitments always take longer than the period, as with a very short delay, its new verifiers
need a freeze. A verifier can still withhold commitments for under two periods at a time, which limits the rollup to one cap of input in that time. A network that ran a notice under an earlier commit's version 3 may not replay.
