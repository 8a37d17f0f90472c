# LOSS-19: a damaged store made a validator without retention give up a log with a gap

**Found by** following a model tester's lead on `has_unpruned_log` and `has_intact_log`. The bug was shown in simulation only.

**Cause.** A validator that has once skipped to a snapshot counted as pruned, and a pruned log goes with a damaged store. Without retention, its entries before the gap
may exist nowhere else. A peer also reported an intact log while it lacked entries, or had only begun to replay them.

**Fix.** Without retention only the store is set aside, still only once f+1 peers can supply a snapshot. A peer reports an intact log only if it has applied it and knows of no missing entry.

**Tests.** `a_validator_without_retention_keeps_a_log_with_a_gap_when_its_store_is_damaged` and `a_pruned_log_is_not_set_aside_on_the_word_of_peers_that_lack_entries`. Each fails without its change.

On real processes, a validator without retention was stopped at height 400 until its peers had pruned past it, skipped to a snapshot, and then lost its store. It set aside
only the store, became ready, and served its first 200 blocks, which existed nowhere else.

**Cost.** Blocks between the gap and the peers' oldest snapshot stay in the log, but are not served until the gap is filled.
