# LOSS-39: a storage node with a longer retention, or none, keeps too few older snapshots

Found by a model tester, in [LOSS-4's replay](LOSS-4-replay-from-older-snapshots.md). **Open.**

**How it showed.** With `retention_ms` of 40 s and `storage.retention_ms` of 20 minutes, all rollup nodes lost their disks. All 76 requests for receipts within the retention gave error 4444,
and the nodes kept logging `failed to replay the retained history`. That happened in 2 of 2 runs. With equal retentions the receipts returned.

**Cause.** A storage node spaces its older snapshots by half of its own margin, while validators keep base blocks only for theirs. So the last snapshot before the retention can lack its inputs.
By calculation, a full replay is certain only up to twice the validators' retention, for retentions above four hours.

A storage node whose settings name no retention at all keeps no older snapshots, which [LOSS-37](LOSS-37-older-snapshots-without-retention.md) left open. Nothing is pruned from it then,
but a rollup node with a retention does not replay from the genesis of an older chain.

**Likely fix.** Take the spacing in `ReplayWindow` from the smallest retention of the node's settings, including the top-level one, which `rollup_retention_ms` ignores. That also needs a bound on the number of snapshots,
such as expiring them by that retention. A node without any setting would have to learn a retention from its peers. No fix was attempted, for lack of time.

**Tests.** `a_member_with_a_longer_retention_keeps_a_snapshot_within_the_margin_of_the_other_nodes` and
`nodes_with_a_retention_restore_their_blocks_if_no_storage_node_has_a_retention_setting` are expected to fail. Their last assertions hold with equal retentions.
