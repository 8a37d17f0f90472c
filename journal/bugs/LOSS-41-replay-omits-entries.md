# LOSS-41: one verifier's older snapshot could omit messages from a replay

A model tester's lead from reading [LOSS-4's replay](LOSS-4-replay-from-older-snapshots.md). Reproduced in simulation only.

**How it showed.** A verifier uploaded a valid snapshot without a pending message, as the newest before the retention. The message was resolved later. A rebuilt node never regained its proof.

**Cause.** A commitment fixes the end of each queue, but not its start. The replay ended after the first valid snapshot.

**Fix.** It loads the snapshots of a threshold of distinct verifiers, so also a correct one's. Each further snapshot is replayed only up to the block of the earlier ones.
If the others are unavailable, later attempts continue although no block is missing any more.

**Limit.** That state is in memory. If the node restarts between the liar's snapshot and the next one, and its oldest block has left the retention, it does not continue.
This is open, and no fix was attempted. `a_replay_continues_after_a_restart_that_follows_a_faulty_verifiers_snapshot` reproduces it in simulation, and is expected to fail. The same case passes without the restart.

**Test.** `one_verifier_cannot_omit_a_message_from_a_replay`, seen failing without either part.

**Cost.** A replay downloads and checks two snapshots instead of one, with the default threshold. On real processes with a small state, the second took 0.02 to 0.35 s.

**Closed** by [one backfill](../decisions/backfill.md). A certified snapshot's queue starts are proved, and only a stored marker decides whether a backfill continues, so a restart cannot end it.
The successor of both tests is `one_verifier_cannot_end_a_backfill_by_omitting_messages_even_across_a_restart`.
