# LOSS-43: raising the retention deleted every usable older snapshot

Found by a model tester. A regression of the fix of [LOSS-39](LOSS-39-snapshot-spacing.md).

**How it showed.** After an outage of the rollup nodes, `retention_ms` went from 20 s to an hour. They then lost their disks, and receipts from after the raise gave error 4444 on every node.

**Cause.** Older snapshots expired only at an offer, so the oldest outlasted its batches during the outage. The longer window selected it again as the first of its interval. The fix had added the deletion of the others in that interval.

**Fix.** Older snapshots also expire in the maintenance that prunes the batches. One is deleted only once it has expired in some window, so a raise deletes none.
A verifier that keeps raising its retention could then add ever more, so it gets at most 48.

That alone failed the tester's variant with a long outage, in which every older snapshot expires. So a snapshot is considered again when it is replaced. Pruning has kept the inputs of the last one before the outage, unless the rollup was idle.
Another model tester showed that case: the useless snapshot then occupied its interval, and receipts from after the raise were lost again. So the new snapshot is kept beside it.

**Test.** `a_raised_retention_keeps_the_older_snapshots_that_have_their_batches_and_no_other`, seen failing without either part. `a_raised_retention_keeps_the_last_snapshot_from_before_a_long_outage` covers the variant. It fails if the replaced snapshot is not considered again: the member then lists height 88, from after the outage, instead of 3. It also fails if the new snapshot is not kept beside it. No test reaches the limit of 48. The tester's case and its variant pass on real processes, in one run each.

**Cost.** After a raise, the earlier snapshots stay for the new retention.
