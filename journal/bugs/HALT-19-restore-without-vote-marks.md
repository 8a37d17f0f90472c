# HALT-19: validators with current data but no vote marks cannot resume (open)

**Found by** a model tester of the fixes (operations), with the case `1-cold-restore-halts-log.mjs`.

**Symptom.** All four hosts were stopped, and restored from `data/` and `node.key`, the files that the documentation allowed. No validator voted again, with or without `force-rejoin`.

**Cause.** A journal counts as current only beside a vote mark. A forced validator without one gives its journal up, so there is no survivor.

**Failed attempt.** In `441ab7e`, a forced validator with a journal but no mark asked its peers and the followers for its votes. It was current if 2f+1 peers answered and the journal covered every vote.
The tester's case passed. But the empty answer of a peer that had run `8b6a3d3`, or the old records of other restored peers, confirmed old journals. Those replaced a finalized block ([LOSS-36](LOSS-36-old-journals-count-as-current.md)). The attempt is undone.

**Rejected.** Resuming without `force-rejoin`: validators that are all restored from an older backup would then start a second history by themselves while the followers are down. Accepting 2f answers, as a forced
copy does: two old journals and a stale survivor then drop blocks that a stopped validator holds. `an_old_journal_without_a_vote_mark_does_not_count_as_a_survivor` failed with that rule.

**Why no recorded restart is as safe as `force-rejoin`.** A forced rejoin keeps every finalized block, because f+1 validators can show that their journals are current. Compare two restores of all validators without marks.
In one the copies are current. In the other they are a minute old, and only a light client holds the later blocks. Every validator and every reachable node has the same files in both, so any procedure that resumes the first also resumes the second,
and replaces a finalized block. A signed restart certificate would record who decided that, and prevent nothing.

An enumeration of signers and lost journals agrees. With four validators, a certificate of any 2f+1 keys dropped a block that a correct validator still held in 6 of 55 cases, with no liar; with seven, in 180 of 2,871.
Requiring f+1 intact journals removed those cases, but "intact" is what the missing mark would have shown.

**Avoiding it.** `docs/operating/recovery.md` now says to copy the whole key directory of a stopped validator with its data. The log then resumes without a forced rejoin.

**Test.** `replicas_with_current_journals_and_no_vote_marks_resume_when_forced` is expected to fail.
