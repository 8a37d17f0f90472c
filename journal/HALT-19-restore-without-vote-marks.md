# HALT-19: validators with current data but no vote marks could not resume

**Found by** a model tester of the fixes (operations), with the case `1-cold-restore-halts-log.mjs`.

**Symptom.** All four hosts were stopped, and restored from `data/` and `node.key`, the files that the documentation allows. No validator voted again, with or without `force-rejoin`.

**Cause.** A journal counted as current only beside a vote mark. A forced validator without one gave its journal up, so there was no survivor.

**Fix.** A forced validator that has a journal but no mark asks its peers and the followers for its votes. If 2f+1 peers answer and the journal covers every vote, it is current. That is the rule for a copied mark, which proves no more than a missing one.
Otherwise it gives the journal up, as before.

**Rejected.** Resuming without `force-rejoin`: validators that are all restored from an older backup would then start a second history by themselves while the followers are down. Accepting 2f answers, as a forced
copy does: two old journals and a stale survivor then drop blocks that a stopped validator holds, where the rejoin was refused before. The second test fails with that rule.

**Tests.** `replicas_with_current_journals_and_no_vote_marks_resume_when_forced` fails without the fix. `an_old_journal_without_a_vote_mark_does_not_count_as_a_survivor` checks its limit. The tester's case passes.

**Cost.** A forced validator with an old journal and no mark waits up to 20 s longer for a silent peer or follower. A restore without marks needs the answers of 2f+1 other validators, though one with only its key answers too.
