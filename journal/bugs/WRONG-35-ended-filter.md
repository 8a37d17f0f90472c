# WRONG-35: a filter past its `toBlock` made empty blocks without end

Found by a model tester of the fix of WRONG-27. With viem polling such a filter, an idle rollup made a block every 8 s.

**Cause.** Its cursor stays after its `toBlock`, and was compared only with the newest block, so it missed the same block after each poll.

**Fix.** A filter misses no block after its `toBlock`. One whose next block is pruned behaved alike (WRONG-37).

**Test.** `a_filter_misses_no_block_that_is_pruned_or_after_its_to_block`, seen to fail without the fix. The tester's `4-ended-filter-makes-endless-empty-blocks.mjs` exits 0.

**Cost.** None known.
