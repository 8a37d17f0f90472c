# LOSS-26: after the upgrade, a node does not copy the proofs that an earlier snapshot skipped

Found by a model tester of the fix of LOSS-4.

**How it showed.** On a pruned network of `8b6a3d3`, three of a rollup's four nodes were rebuilt. After the upgrade they were ready, and still lacked the
proofs of resolved messages. A rebuild of the fourth then lost those proofs. No funds depend on them.

**Cause.** The copy starts only from the mark that an import stores, and `8b6a3d3` stored none.

**Fix.** The mark is gone. After each start and each snapshot, a node asks its peers for every queue whose first entry is above what its own samples show as expired.
A node that has only pruned has no such queue, and asks nobody.

The same mistake was in a lead: a node decided once that a backfill would restore the entries, so it never copied them if pruning started before that ended.
It now checks again while entries are missing.

**Tests.** `a_node_copies_the_resolved_messages_that_a_snapshot_skipped_before_its_upgrade` was expected to fail, and passes. `a_node_copies_resolved_messages_once_pruning_starts_during_its_backfill`
fails without the fix. The tester's script, which starts on `8b6a3d3`, passes.

**Cost.** A node with such a gap is ready up to 3 s later at each start if peers are silent, by their timeouts. `8b6a3d3` stored no samples, so for one retention period after the upgrade
every node that has pruned counts as having one.
