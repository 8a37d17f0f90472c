# HALT-16: a rebuilt validator that waited for a dead peer denied its log to the others

**Found by** a model tester of the fixes of [LOSS-6](LOSS-6-only-full-log.md) and [LOSS-18](LOSS-18-restart-forgets-sources.md), which caused it, with the case `3-unfinished-rebuild-halts-log.mjs`.

**Symptom.** On a pruned network with one validator down for good, a validator without retention rebuilt its store and voted. When another lost its store, that one never started, and the log halted.

**Cause.** A rebuild ends when the node is ready, and until then it denied having an intact log. A validator without retention is never ready while a silent peer may hold entries that it skipped.

**Fix.** A rebuild now has two stages. The log's ends once the validator has caught up, votes, has verified its files, and has copied the skipped entries and the certificates of 2f peers. A file records that, and from then on the validator
reports an intact log, also after a restart. The dead peer and the node's other services no longer matter.

The whole rebuild ends at readiness, or once a node past that stage has run for an hour without new damage. Before, a node of any role that waited for a dead peer exited at its fourth damage, however far apart they were.

**Failed attempt.** The first fix judged the same conditions when a peer asked, for that peer. They did not survive a restart: with the asking peer stopped and another dead, the validator could not even vote. A second model tester found that.

**Tests.** `a_rebuilt_validator_that_waits_for_a_dead_peer_supplies_its_log_to_the_next_rebuild`, `a_rebuilt_validator_that_waits_for_a_dead_peer_supplies_its_log_after_a_restart` and
`damage_once_an_hour_does_not_stop_a_node_that_is_never_ready` fail without the fix. The case passes. With a restart of the rebuilt validator added, it failed on the first fix, and passes.

**Cost.** Damage that returns only after an hour is rebuilt each time, with its alert, and does not stop an unready node.
