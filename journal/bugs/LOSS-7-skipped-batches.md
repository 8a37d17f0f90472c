# LOSS-7: a rebuilt storage node skipped old batches while its peers were down

Found by a model tester of 8b6a3d3 (recovery).

## How it showed

A storage node without retention was rebuilt while the peers with the old batches were down for 3 s. It was ready without
them, and the next rebuild lost them.

## Cause

Repair ignored a failed fetch of batches below a snapshot, and skipped their blocks after four failures of any kind.

## Fix

A node without retention leaves out such a batch only if every member of its group answers that it lacks it, and keeps
the others of the same request. It skips base blocks only up to the lowest `earliest_height` of all validators, with 0 for
one that does not answer.

## Elsewhere

`GetBatches` reported a batch as absent after any failed read, such as one without a free file descriptor. It now refuses
the request.

## Tests

`a_member_without_retention_waits_for_the_only_peer_with_old_batches` fails without the fix.
`a_member_without_retention_skips_only_the_batches_that_every_peer_has_pruned` checks that the wait ends. Both were run in
simulation. The tester's case `recovery/rebuilt-storage-skips-batches.mjs` passes.

## Cost

If the running peers have pruned what such a node lacks, it waits for a stopped one that may hold it (STUCK-35).

A node that an earlier release let skip batches trusted its progress. It now compares all retained base blocks once more, after the
upgrade and after `retention_ms` is removed, and is unready meanwhile; that was not measured on a long history.
`a_member_that_becomes_an_archive_fetches_the_batches_that_its_progress_has_passed` fails without that.
