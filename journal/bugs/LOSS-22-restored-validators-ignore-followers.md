# LOSS-22: validators that were all restored or emptied finalized a second history

**Found by** a model tester of the fix of [LOSS-10](LOSS-10-restored-vote-mark.md), with the case `1-restored-validators-ignore-followers.mjs`. `8b6a3d3` has it too.

**Symptom.** All four validators were restored from backups, or started with only their keys, while the other nodes kept running. They were ready within seconds, and 3 of 3 final deposits had no receipt
but stayed credited on the rollup. With one of them left stopped, the log halted safely.

**Cause.** A validator asked the followers only in place of a silent peer, but a peer that was restored too answers, and knows no more. One without any data took the empty answers of its peers for a new network, and asked no follower.

**Fix.** A validator asks the followers on both paths by which it votes from its journal: when the journal seems current, and when the network seems new. It asks after its peers have answered, so its own network is up by then.
Only a finalization with its own signature counts, so a validator that is late for a new network's first block is not held back. The 2f+1 signers then do not vote, and the others are no quorum.
No follower must answer. The two other paths were read: a forced rejoin already asked, and a validator that knows of a lost journal waits for a finalization by the others.

**Limits.** [LOSS-27](LOSS-27-late-followers.md) covers followers that have restarted or are late. A validator without data knows only the addresses in the genesis.

**Tests.** `restored_replicas_that_all_answer_learn_of_their_votes_from_a_follower` and `empty_replicas_learn_from_a_follower_that_the_network_is_not_new`, which also resume with the current disks, fail without the fix.
The case passes as it is, and with `--new-files`, `--variant lost-disk` and `--variant all-empty`.
`a_follower_does_not_halt_replicas_that_have_all_lost_power` checks that the fix causes no halt. The crate's other tests start and restart with a registered follower that never runs.

**Cost.** Every start of a validator makes one call to each of up to 64 followers. It votes up to 500 ms later if one of them neither answers nor refuses the connection.
