# LOSS-36: forced validators with old journals replaced a finalized block

**Found by** a model tester of the fixes, with the case `2-old-journals-outvote-survivor.mjs`. A second one found the case `1-seven-validators-stale-records.mjs`. It was a regression of `441ab7e`, and was never released.

**Symptom.** A network ran `8b6a3d3`. Two validators were restored from an old backup of `node.key` and `data/`, and forced, and all started with the new program. The only current validator crashed just after its start.
The other three finalized a second ledger block 1, with another transfer of the same nonce.
In the second case, four of seven validators were restored and forced in that way, two were stale, and the only current one started late. That needed no upgrade and no race.

**Cause.** The attempt at [HALT-19](HALT-19-restore-without-vote-marks.md) let the answers of 2f+1 peers to `GetReceivedVotes` replace a missing vote mark. `8b6a3d3` keeps received votes only in memory,
so the current validator's answer was empty. With seven validators, restored and stale peers gave all five answers. The old journals counted as current, and their validators never asked for the survivors' certificates.

**Failed attempt.** Counting only answers that contain a vote. The first case passed, and the second failed in 2 of 2 runs.

**Fix.** The attempt at HALT-19 is undone. A forced validator without a mark gives its journal up, and waits for the certificates of f+1 survivors.

The two other fixes of that commit stay. Neither decides whether a journal is current. HALT-20's import runs only once the validator votes, and needs a snapshot that a peer lists. HALT-22's only repeats the same checks at the next start.
A validator that is restored with an old mark still relies on its peers' records, which is [LOSS-10](LOSS-10-restored-vote-mark.md).

**Test.** `an_empty_list_of_received_votes_does_not_make_an_old_journal_current` fails without the fix. Both cases pass.

**Cost.** HALT-19 is open again.
