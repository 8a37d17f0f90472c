# WRONG-37: a filter whose next block was pruned made empty blocks without end

A lead of the model tester that found WRONG-35, which a model developer reproduced on real processes with `retention_ms = 6000`. A client polled the block number, and such a filter every 8 s.
The idle rollup's block number, read every 20 s, was 336, 339, 341 and 344.

**Cause.** Each poll failed with 4444 and left the cursor, so the filter missed the same block again.

**Fix.** A filter misses only blocks that the node has. The same script then read one number four times.

**Tests.** `a_filter_misses_no_block_that_is_pruned_or_after_its_to_block`, and `only_a_missed_block_that_the_node_has_requests_an_empty_block` on a simulated node that was
rebuilt without its old blocks. Both were seen to fail with the check of the earliest block removed.

**Cost.** None.
