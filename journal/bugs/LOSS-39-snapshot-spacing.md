# LOSS-39: a storage node with a longer retention, or none, keeps too few older snapshots

Found by a model tester, in [LOSS-4's replay](LOSS-4-replay-from-older-snapshots.md).

**How it showed.** With `retention_ms` of 40 s and `storage.retention_ms` of 20 minutes, all rollup nodes lost their disks. All 76 requests for receipts within the retention gave error 4444,
and the nodes kept logging `failed to replay the retained history`. That happened in 2 of 2 runs. With equal retentions the receipts returned.

**Cause.** A storage node spaces its older snapshots by half of its own margin, while validators keep base blocks only for theirs. So the last snapshot before the retention can lack its inputs.
By calculation, a full replay is certain only up to twice the validators' retention, for retentions above four hours.

A storage node whose settings named no retention at all kept no older snapshots, which [LOSS-37](LOSS-37-older-snapshots-without-retention.md) left open.

**Fix.** With each upload a verifier announces its retention (`AnnounceRetention`), which the storage node stores in a manifest. It keeps a series of that verifier's snapshots for each of
its own retention, the rollup nodes' retention of its settings (now also the top-level one), and the announced one. None counts as longer than its own. A snapshot that no series selects any more is deleted at the next offer.
An announcement affects only its verifier's snapshots. It is refused for a frozen rollup, and a verifier gets at most one snapshot ahead of the head, so false retentions keep the number bounded.

Rejected by reasoning:

- Using only the node's settings. A storage node with its own file does not know the others' retention.
- Spacing that grows with age, which needs no setting. It keeps about 35 snapshots of each verifier for a week instead of 11, and adds snapshots to every network without retention.

**Still open.** If no node had a retention before the loss, there is no older snapshot. Nothing is pruned then, so a rebuild without `retention_ms` recomputes everything.
The fix above was built and run against this case, and does not cover it. `nodes_that_get_the_first_retention_at_their_rebuild_restore_their_blocks`, the original test, is expected to fail.

**Tests.** These were seen failing with their part of the fix disabled:

- `a_member_keeps_a_snapshot_for_the_retention_that_a_verifier_announced_before_its_restart`.
- `false_retentions_keep_a_bounded_number_of_snapshots_and_delete_none_of_another_verifier`, without either bound.
- `nodes_with_a_retention_restore_their_blocks_if_no_storage_node_has_a_retention_setting`. Its setup changed: the rollup nodes now have their retention before the loss. Before, only the rebuilt nodes had it, which is the open case above.

`a_member_with_a_longer_retention_keeps_a_snapshot_within_the_margin_of_the_other_nodes` was an expected failure, and passes.

On real processes, all four rollup nodes were wiped after about 5 minutes, and each was asked for 10 receipts:

| Settings | Before | After |
|---|---|---|
| 60 s, and 20 minutes in the storage nodes' own files | 0 on every node | 10 on every node |
| 40 s on the rollup nodes only | 0 on every node | 10 on every node |
| 40 s, and `storage.retention_ms` of 20 minutes | 0 on every node | 10, 10, 9 and 9. By calculation, the oldest was about 40 s old by then. A second pair of runs asked for the newest 6, and got 0 before and 6 after on every node. Three more runs passed but show nothing: on a loaded machine their log was too short to be pruned |

**Cost.** Nothing with equal retentions or none. Otherwise up to 11 more snapshots of each verifier for each further retention, at most 33 in all, or 48 after a raise. One more peer method, and a list of older snapshots is read up to 256 entries instead of 64.

**Closed** by [one backfill](../decisions/backfill.md), which replaced all of the above. A replay starts at a certified snapshot before the node's retention, or else at the genesis, whose inputs exist as long as
the network has no floor. `nodes_that_get_the_first_retention_at_their_rebuild_restore_their_blocks` passes with its setup and limit unchanged.
