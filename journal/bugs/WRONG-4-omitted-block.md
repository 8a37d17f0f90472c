# WRONG-4: a backfill omitted a pruned block

Found by a model tester of 8b6a3d3 (RPC and recovery). After `retention_ms` was removed, a ready node answered null for a final receipt.

**Cause.** Pruning keeps the header row of a chain's newest block, with its location in the deleted segment. The backfill skipped each row that had a location.

**Fix.** The backfill skips a block only if its segment exists. A history that already has this gap raises its earliest block when it opens, and so is
backfilled again. Beside it, pruning kept the newest block's hashed receipts only for open chains; it now reads them from the segment.

**Test.** `a_backfill_restores_the_pruned_newest_block_of_an_idle_chain`, `a_block_that_the_backfill_of_an_earlier_release_omitted_counts_as_missing` and
`pruning_keeps_the_hashed_receipts_of_an_idle_chain`. The tester's cases `rpc/backfill-omits-pruned-block.mjs` and `recovery/removed-retention-leaves-gap.mjs` pass.

**Cost.** Two more reads when a chain opens. The repair finds the block by its hashed receipts, so it misses a gap if a later snapshot has replaced those.
