# KNOWN-1: ready with damage that a start does not read

**Found by** the project's own notes on [damaged data](../decisions/damaged-data.md) and [rebuilds](../decisions/validator-rebuilds.md). Pruning under unchecked snapshots is [LOSS-11](LOSS-11-uncommitted-batches.md).

| Item | State | Test |
|---|---|---|
| A node is ready with damage older than the newest 16 MiB | Reproduced and fixed | `a_validator_is_not_ready_until_it_has_replaced_damaged_data_that_its_start_does_not_read`, `a_member_is_not_ready_with_a_corrupt_batch_in_an_old_segment` |
| Certificates cut from an old section go unnoticed | Fixed with [LOSS-3](LOSS-3-missing-certificates.md) | `certificates_that_are_cut_from_an_old_section_are_restored`, which is new |
| A rebuilt validator skips history if its only source is away for 30 s | Fixed with [LOSS-6](LOSS-6-only-full-log.md) and [LOSS-18](LOSS-18-restart-forgets-sources.md) | See those |

**Cause.** The scans began 5 s after a start, and readiness ignored them. An operator who restored or rebuilt nodes in turn could so give up the last good copy.

**Fix.** Every scan of every role makes a first pass at the start, at 256 MB/s, and the node is not ready until all have ended. That covers the log, the store, base blocks, batches, stored snapshots and the history with its
index. The node votes and serves meanwhile. Reading only more of the newest data, or ending the wait after a time, would have moved the limit and not removed it. Damage that arises while a node
runs is still found only by a read or the hourly pass; no answer of `/ready` can exclude that.

**Changed fault tests.** The simulation's and the black-box check's damage scenarios no longer sleep before they believe `/ready` (KNOWN-5). `corrupt_batches_are_replaced_in_full_and_last_segments`
and `a_corrupt_snapshot_chunk_is_replaced` asserted that a ready node lacks the damaged data, and now assert that it has it. The first item's two tests fail without the fix.

**Cost.** A restart is unready for about 6 s for each GB of its largest kind of file. With 2.0 GB of 120 kB transactions, six restarts each took 10.8 to 12.6 s for a validator that stores the batches, and 12.1 to 14.1 s for an operator. The machine was heavily
loaded, and evicting the files from the page cache made no clear difference. From the pace, and not measured, a validator needs at least 28 s for each day of 50 ms blocks. Without retention that
time grows without bound, and a load balancer that uses `/ready` has no node meanwhile if all restart together.

**Later.** That cost was too high for an old node. A start now reads only the newest data: see [costs of age](../decisions/costs-of-age.md).
