# KNOWN-15: second votes, and a lying survivor

**Found by** the project's own notes on [rejoining](../decisions/validator-rejoin.md). The row's other items concern funds, and have their own file.

| Item | State |
|---|---|
| A restored validator votes twice if its peers run the previous release | Fixed with [LOSS-10](LOSS-10-restored-vote-mark.md): a refusal is no answer. `8b6a3d3` answers, but forgets at a restart |
| The same, if its peers are silent | Narrowed. The rest cannot be fixed where it matters |
| A lying survivor hides a finalization from a forced rejoin | Narrowed. The rest cannot be fixed |

**Silent peers.** A start waits for 2f peers. If another is silent, it now also asks up to 64 registered nodes of other roles for their newest finalization, and looks for its own signature.
What remains is a vote that reached at most f peers, all silent, and that is in no finalization which an answering node has. The restored validator then has the same files and answers as after
a power loss just before that vote, and with f peers dead it must vote. It counts as one of the f faulty validators, so by itself it changes nothing final.

No protocol closes this where it could change anything final. Let r validators be restored and l lie. With r + l at most f, second votes are among the faults that consensus tolerates. Otherwise, a validator could
announce each vote and send it once some peers have stored the announcement. With f peers dead it can wait for only 2f, and at its next start it can again wait for only 2f. Of its 3f peers, those two sets may share just f.
With r + l above f, all of these can be liars or restored too. They then deny the announcement, and the validator has the files and answers of a run in which it never made it, and in which it must vote.
So that protocol would add a round trip and a sync to each vote, and prevent only the harmless second votes. It was not built.

**A lying survivor.** A forced validator now refuses a highest certificate that is below a follower's finalization, or more than 4 views below a vote in its own mark. A vote in view v implies a certificate for v-2,
and one of any f+1 correct survivors signed that and so holds one for v-4. It then keeps asking, so a liar gets a halt instead of a second history.

If the marks are lost too and no answering node has the finalization, the liar has its only record. The other nodes then have the same files and answers as in a run where it never formed, and in which they
must resume. That run has more than f lost disks and a liar besides, and it takes an operator's file. A surviving mark alone lets the liar hide 4 views, because a mark can be that far
ahead of the survivors' certificates in a run without any liar.

**Tests.** `a_vote_mark_or_a_follower_exposes_a_survivor_that_hides_finalizations` fails without the fix. No liar was run on real processes.
`a_survivor_with_the_only_record_of_a_finalization_cannot_hide_it` and `a_restored_proposer_whose_vote_reached_only_a_silent_peer_does_not_vote_again` are expected to fail.

**Failed attempt.** The first test of the liar proved nothing. Its queued messages reached the stopped survivor, and the simulation's wipe keeps the vote mark.
