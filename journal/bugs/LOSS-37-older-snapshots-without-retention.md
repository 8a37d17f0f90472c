# LOSS-37: no replay where only the rollup nodes have a retention

Found by a model tester, and in a review of [LOSS-4's replay](LOSS-4-replay-from-older-snapshots.md).

**How it showed.** With only `rollup.retention_ms`, as in `deploy/topology.toml`, all rollup nodes lost their disks. Receipts within the retention gave error 4444 on every node.

**Cause.** A storage node kept older snapshots only if it pruned. The genesis serves as a start only for a young rollup.

**Fix.** A storage node without a retention of its own keeps them for the `rollup.retention_ms` of its settings, which a topology gives to every node.

A replay from the genesis as a last resort was rejected by reasoning. An ordinary rebuild of a quiet rollup's node would read the whole log, and store every message since the genesis on a disk that is sized for one retention.
[LOSS-39](LOSS-39-snapshot-spacing.md) covers a storage node whose settings name no retention at all.

**Test.** `a_member_without_retention_keeps_older_snapshots_only_for_the_retention_of_the_rollup_nodes`, seen failing without the fix. `storage_keeps_older_snapshots_for_the_retention_of_the_rollup_nodes` starts whole nodes from their settings, and fails without the line that passes the setting.

**Cost.** Such storage nodes hold up to 11 more snapshots of each verifier.
