# HALT-22: a restart for a rebuild used up `force-rejoin`

**Found by** a model tester of the fixes (operations), with the case `4-rebuild-consumes-forced-rejoin.mjs`.

**Symptom.** Two validators were restored from copies of running nodes, and forced. Each found damage, and executed its program again after 0.3 s. The log stayed halted, although no process had stopped.

**Cause.** The file was deleted as the first step of a start.

**Fix.** It is deleted once the validator votes, and has seen a finalization that covers every view in which it can have lost a vote. That also covers a crash, and a restart after a full disk.

**Rejected.** Writing the file again before the node executes its program. That races with the first read, and misses a supervisor's restart. A first version waited for the highest certificate to be a finalization, but a notarization of the same view keeps that place, so the file stayed.

**Test.** `a_forced_rejoin_outlasts_restarts_and_ends_once_the_log_has_resumed` fails without the fix. The tester's case passes.

**Cost.** The file of a rejoin that is given up stays, and applies to the next start, unless the operator deletes it.
