# HALT-14: a forced rejoin waited for a peer that is down for good

**Found by** a model tester of the fix of LOSS-10, with its case `3-forced-restore-waits-for-dead-peer.mjs`.

**Symptom.** One validator was dead, and another was restored from a backup and forced. It never voted, so the log stayed halted. `8b6a3d3` resumed, but only
because its restarted peers had forgotten the restored validator's votes.

**Cause.** A forced validator waited for the highest certificate of every peer. The argument for its safety needs only f+1 that have kept their journals.

**Fix.** It waits for f+1 certificates, and then 10 s for the other peers. Waiting for all had hidden a second mistake: a validator that had lost everything, and was not
forced, passed on the certificates that it had heard of. With one stale survivor, it would have made up the f+1. It now refuses to answer once it knows any.
A rejoin that [other evidence contradicts](KNOWN-15-votes.md) is refused.

**Tests.** `forced_rejoin_needs_no_answer_of_a_dead_peer`, for four kinds of restored and lost disks, and `a_replica_with_an_empty_disk_does_not_count_as_a_survivor`.
Each fails without its change. The case failed before the fix, and passes, also with `--variant lost-disk`.

**Cost.** With a peer down, a forced rejoin takes 10 to 20 s. A survivor that starts later than that is not heard, so f+1 others must really be current.
