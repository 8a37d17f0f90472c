# HALT-2: a validator could not join a halted log whose peers had pruned unequally

**Found by** a model tester of `8b6a3d3`'s recovery, with the case `recovery/rejoin-with-unequal-pruning.mjs`.

**Symptom.** The returning validator logged "a chain may need blocks below the oldest usable snapshot" without end, with three or four validators running.

**Cause.** A snapshot needed f+1 holders, and had to be no later than what a correct peer has pruned. With two peers at different heights, none is both. The fallback
asked for a current checkpoint, which a halted log does not give.

**Fix.** The validator takes the older snapshot from its only holder, replays that peer's entries on it, and accepts it if the result is a snapshot that f+1 list. This needs
no third party and skips no block, so the fallback is gone. Repairing the fallback was not tried: the storage nodes that it asks are often the validators that have lost their disks.

The validator also copies the entries from the peer's log floor before it commits to that floor. A liar could otherwise choose one that no correct peer has.

**An unexplained run.** With only that fix, the case's forced rejoin halted in its one run, and the nodes' logs were not kept. My guess from reading: simplex can give a returning
validator only a notarization, from which marshal learns of no committed entry. So while its tip stands still, a validator now asks each peer for its newest finalization once a second. The
case then passed twice, but the test below for that guess also passes without this change, so the cause is not confirmed.

**A search for that halt found none.** On a heavily loaded machine, the case passed 31 of 31 runs with the forced rejoin and 14 of 14 with `--variant one-stopped`, each at the first start.
In simulation, 109 seeds varied the links' jitter, the phases of pruning, the instants of the kills and the order of the starts; all resumed, 59 of them without the request for the newest finalization.
So did 12 schedules of a pruned log that ends in a notarization, also without that request. The guess is therefore probably wrong. The cause of the one halt stays unknown, and today's program does not show it.

**Tests.** `validator_resumes_a_halted_log_from_the_snapshot_that_only_one_peer_has`, `altered_snapshot_that_only_one_peer_lists_is_refused` and
`forced_rejoin_resumes_a_log_whose_highest_certificate_is_a_notarization`, also with a pruned log. Both variants of the case failed on `8b6a3d3` and pass. `log_floor_that_is_far_from_its_snapshot_is_refused` has peers that lie about the floor.

**Cost.** The entries between the two snapshots are downloaded and applied twice. The peer must run this release.
