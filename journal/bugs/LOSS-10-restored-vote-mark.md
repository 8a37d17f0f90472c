# LOSS-10: a validator restored with its vote mark voted twice

**Found by** a model tester of `8b6a3d3` who followed up leads, with the cases `leads/restored-validator-votes-twice.mjs` and
`leads/restored-validators-finalize-second-history.mjs`.

**Symptom.** After 4 of 10 restores, a validator voted to nullify a view that it had voted to finalize. With two restored, a third long stopped and the fourth paused, 5 final transfers were lost.

**Cause.** A starting validator asks 2f peers for its later votes. They kept those only in memory, a refusal counted as "none", and the slowest peer was not awaited at all.

**Fix for one restored validator.** Each validator keeps every peer's highest vote of each kind in its own vote journal. It is durable before that validator's next
vote, with no further sync, and within 500 ms on a halted log. A refusal is no answer (KNOWN-15). The remaining peers get 250 ms more.

**Two restored validators.** Let 3 be down, and let 0, 1 and 2 lose power at the instant of the copy, with 2 dead for good. Then 0, 1 and 3 have the same bytes as in the
case and get the same messages, and they must resume. Clocks do not help, because an outage has any length. So the validators alone cannot tell the two apart.

The file system sometimes can: a copied file has a new creation time. A manifest beside the mark records that time. If it differs, the validator needs the answers of 2f+1 peers, as with
a lost disk, or `force-rejoin`. That covers a restore into new files, as the case's is. It does not cover a block-level image, a restore that overwrites the mark in place, or a file system without creation times.

**Other nodes can.** The argument above overlooked that the two runs differ for every node that follows the log. Each now tells anyone of its newest finalization. A starting validator ([LOSS-22](LOSS-22-restored-validators-ignore-followers.md)) asks up to
64 of them, [for longer after a stop](LOSS-27-late-followers.md), and takes its own signature in one as a vote that its journal must cover. Any quorum includes f+1 signers of that finalization, so no second history forms. A true power loss
is not delayed further, because a validator journals each vote before it sends it. The case, changed to overwrite the key directory in place, lost 5 of 5 transfers before this, and now none.

**What remains cannot be fixed.** More than f validators are restored from images, and no node that received a later finalization answers within the delay. Compare two runs:

| | Run A | Run B |
|---|---|---|
| Until the copy | The same | The same |
| Then | The log finalizes more. A set R of validators is restored, and every other node that has seen those blocks is cut off | Every host loses power. Those that are cut off in run A, with at most f validators, never return |
| Then R starts, with the validators that were down since the copy | It must not vote | It must vote: 2f+1 correct validators are connected (L1), and no other role has to run (L4 and below) |

The running validators have the same bytes, clocks and messages in both, because an image restores every byte and an outage can have any length. So any protocol acts alike in both, and breaks safety in A or liveness in B.
If R is all validators and the other nodes are lost, no record of the later blocks exists at all. Run A has more than f faulty validators, so S1 does not cover it; run B is within the fault model. A longer delay only moves the time
by which one informed node must answer. A counter in hardware that no image restores would tell the runs apart, but the system assumes none.

Four attempts each removed the runs in which some record does differ: peers' durable votes, the creation time of the mark, followers' finalizations, and their storage with the delay. [KNOWN-15](KNOWN-15-votes.md) has the related limits.

**Tests.** `restored_replica_does_not_vote_twice_after_the_only_peers_that_answer_have_lost_power`, `two_replicas_restored_from_copied_files_commit_no_second_history`,
`two_replicas_restored_from_disk_images_learn_of_their_votes_from_a_follower`, `a_follower_tells_anyone_of_its_newest_certificate_also_after_a_power_loss`,
`replicas_with_copied_files_resume_once_all_answer_or_when_forced` and `a_mark_from_a_backup_is_a_copy_until_it_is_accepted`.
`two_replicas_restored_from_disk_images_commit_no_second_history`, which has no follower, is expected to fail. Both cases failed on `8b6a3d3` and pass.

**Cost.** With a peer down, a start votes 250 ms later, or 500 ms if a follower is silent. A validator whose key directory was copied does not vote while a peer is down, unless it is forced.
