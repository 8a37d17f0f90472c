# LOSS-8: a storage node restored from a file-by-file copy lacked batches

Found by a model tester of 8b6a3d3 (recovery).

## How it showed

The newest segment was filled between the copies of `batches/` and `store/`. The restored node was ready without the rest
of that segment. After all four were restored, those batches existed nowhere.

## Cause

The index listed the whole segment, and the start checked only that its file existed. The segment log's own manifest was
as old as the file.

## Fix

The index stores the end of each segment's last record. At the start, a segment that is shorter, or that has a summary
but no successor, is indexed again, and the node compares its batches with the base layer again. For data of earlier
releases the lengths are derived from the index, so an earlier restore is noticed too.

## Elsewhere

A read now also checks the record's digest. A copy whose `stored-snapshots/` is older than its batches is covered by the
fix of LOSS-1.

## Tests

`a_member_fetches_what_its_index_lists_beyond_the_end_of_a_segment` fails without the fix. The tester's case
`recovery/restored-copy-lacks-batches.mjs` passes. No test restores a copy with the earlier release first.

## Cost

The first start after the upgrade reads the whole batch index once; that was not measured on a large one.
