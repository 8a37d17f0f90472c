# STUCK-50: after an upgrade with one host down, complete storage nodes were never ready

Found by a model tester of the fixes after `8b6a3d3`. It was a regression of the last part of LOSS-7's fix.

**How it showed.** The validators had pruned, storage kept everything, and one host was down. Any other host that was upgraded from `8b6a3d3`
reported "storage lacks batches after height 0" until the stopped one returned.

**Cause.** The first start discards the progress, and compares all blocks again. It cannot read the pruned ones, so it stored a gap for the silent
validator. Only a peer that is known to prune is excused (STUCK-35), and `8b6a3d3` does not record that.

**Fix.** The node keeps the height that the earlier release had reached. While it skips no block above that height, a silent validator does not make it
unready. The gap stays, so the node still compares those blocks if that validator returns with them. The height is discarded if the node has pruned a
segment, loses a batch or skips a later block. A batch that is missing from a readable block is treated as before (LOSS-7, LOSS-21).

**Test.** `an_upgraded_member_waits_for_a_silent_validator_only_if_it_has_missed_or_pruned_batches`. It fails without the fix, and covers a complete, a stopped and a pruning node,
and a restart. The tester's script passes, for a rolling upgrade and for one of all nodes at once.

**Cost.** One more stored value. A node that an earlier release let skip batches is ready without them, as it was on that release, while the only
validator that has their blocks is down.
