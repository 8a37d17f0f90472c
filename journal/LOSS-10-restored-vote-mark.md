# LOSS-10: a validator restored with its vote mark voted twice

**Found by** a model tester of `8b6a3d3` who followed up leads, with the cases `leads/restored-validator-votes-twice.mjs` and
`leads/restored-validators-finalize-second-history.mjs`.

**Symptom.** After 4 of 10 restores, a validator voted to nullify a view that it had voted to finalize. With two restored, a third long stopped and the fourth paused, 5 final transfers were lost.

**Cause.** A starting validator asks 2f peers for its later votes. They kept those only in memory, a refusal counted as "none", and the slowest peer was not awaited at all.

**Fix for one restored validator.** Each validator keeps every peer's highest vote of each kind in its own vote journal. It is durable before that validator's next
vote, with no further sync, and within 500 ms on a halted log. A refusal is no answer (KNOWN-15). The remaining peers get 250 ms more.

**Two restored validators.** Let 3 be down, and let 0, 1 and 2 lose power at the instant of the copy, with 2 dead for good. Then 0, 1 and 3 have the same bytes as in the
case and get the same messages, and they must resume. Clocks do not help, because an outage has any length. So nothing in the protocol can tell the two apart.

The file system sometimes can: a copied file has a new creation time. A manifest beside the mark records that time. If it differs, the validator needs the answers of 2f+1 peers, as with
a lost disk, or `force-rejoin`. That covers a restore into new files, as the case's is. **It does not cover a block-level image**, a restore that overwrites the mark in place, or a file system
without creation times. There, more than f restored validators can still finalize a second history while every validator that knows better is unreachable.

**Also open, for the same reason (KNOWN-15).** A vote that reached only silent peers is unknown to everyone else. A forced rejoin believes its survivors, since a
liar among them may hold the only record of a finalization.

**Tests.** `restored_replica_does_not_vote_twice_after_the_only_peers_that_answer_have_lost_power`, `two_replicas_restored_from_copied_files_commit_no_second_history`,
`replicas_with_copied_files_resume_once_all_answer_or_when_forced` and `a_mark_from_a_backup_is_a_copy_until_it_is_accepted`.
`two_replicas_restored_from_disk_images_commit_no_second_history` is expected to fail. Both cases failed on `8b6a3d3` and pass.

**Cost.** With a peer down, a start votes 250 ms later. A validator whose key directory was copied does not vote while a peer is down, unless it is forced.
