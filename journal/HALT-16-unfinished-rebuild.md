# HALT-16: a rebuilt validator that waited for a dead peer denied its log to the others

**Found by** a model tester of the fixes of [LOSS-6](LOSS-6-only-full-log.md) and [LOSS-18](LOSS-18-restart-forgets-sources.md), which caused it, with the case `3-unfinished-rebuild-halts-log.mjs`.

**Symptom.** On a pruned network with one validator down for good, a validator without retention rebuilt its store and voted. When another lost its store, that one never started, and the log halted.

**Cause.** A rebuild ends when the node is ready, and until then it denied having an intact log. A validator without retention is never ready while a silent peer may hold entries that it skipped.

**Fix.** The answer now depends on who asks. During a rebuild, a validator reports an intact log once it has caught up, votes, has verified its files, and has copied the skipped entries and the certificates that the asking peer holds.
The dead peer and the node's other services no longer matter. Readiness could not be the condition, because the log has halted by the time the question comes.

**Limits.** If the rebuilt validator restarts while the dead peer is away, it asks every peer for the skipped entries again, and denies its log to one that has not answered since. The log
can then still halt: `a_rebuilt_validator_that_waits_for_a_dead_peer_supplies_its_log_after_a_restart` is expected to fail.
The count of rebuilds still resets only at readiness, as the manual says. A `retention_ms` makes the validator ready, which ends both.

**Test.** `a_rebuilt_validator_that_waits_for_a_dead_peer_supplies_its_log_to_the_next_rebuild` fails without the fix: the log commits no block for 150 s. The case passes.

**Cost.** None known.
