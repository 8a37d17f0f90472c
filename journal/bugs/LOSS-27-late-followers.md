# LOSS-27: restored validators did not hear followers that had restarted, or were late

**Found by** a model tester of the fix of [LOSS-22](LOSS-22-restored-validators-ignore-followers.md), as two leads. Its case reproduced both once it had three more variants.

**Symptom.** All validators were restored from disk images. The other nodes had restarted, were paused for 5 s, or started 5 s later. In each variant the validators finalized a second history, and 3 of 3 final deposits had no receipt.

**Cause.** A follower kept its newest finalization only in memory. A validator asked each follower once, for 500 ms, and waited 250 ms for its last peers.

**Fix.** Each registered node stores its newest finalization beside its key once a second, with one overwrite and one sync. A follower that replays older blocks does not replace it.

To a restored validator, the log seems to have stopped when the copy was made. So after a stop of more than 5 s, a starting validator keeps asking silent peers and followers for the rest of that duration, at most 20 s, before it votes.
The wait ends as soon as all have answered, or the others commit an entry. It overlaps with the one that [a wrong clock](WRONG-10-clocks-ahead-at-start.md) needs.

**Failed attempts.** The wait first included relayers, which have an address but never listen, so it always ran to its end. Now only nodes with a role are asked again.
At first a validator that returned to a running log learned of a new entry only after a second, which `many_large_entries_arrive_in_about_their_transfer_time` caught. It now asks for the newest finalization at once.

**Tests.** `a_follower_tells_anyone_of_its_newest_certificate_also_after_a_power_loss`, `restored_replicas_wait_for_a_follower_that_answers_late` and `two_replicas_restored_from_disk_images_wait_for_a_survivor_that_starts_late` fail without
the fix. `a_silent_follower_delays_a_halted_log_by_a_bounded_time_and_no_return_to_a_running_one` bounds the delay. The three variants failed before the fix, and pass.

**Cost.** A stop of the log of 5 to 25 s lasts up to twice as long, and a longer one 20 s more, which before applied only after 2 minutes. Every registered node syncs one small file a second, and is unready while its key directory, which already holds its lock file, refuses that.
A network that is restored on purpose must also lose that file on its other nodes, along with their data. [LOSS-10](LOSS-10-restored-vote-mark.md) has what remains.
