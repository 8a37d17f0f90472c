# LOSS-1: rebuilt storage nodes lost a certified batch that was not ordered yet

Found by a model tester of 8b6a3d3 (ordering).

## How it showed

A certified batch waited for a slot while each storage node was wiped in turn, after `/ready`. The batch was then
finalized, existed nowhere, and stopped its rollup for good.

## Cause

Repair and readiness covered only finalized batches, while a signature promises the batch until the manifest's expiry.

## Fix

After every start, a node asks its peers for the batches that can still be ordered (`ListUnexpiredBatches`, a new
method), and copies those that it lacks. It is ready once it has those of 2f peers, or once repair has passed every
expiry that it can have signed. Peers answer whether or not they are ready, so nodes that start together do not wait for
each other. A list proves nothing, so at most 1 GiB is taken from one peer in each pass.

Only waiting for the expiry was rejected without being built: an old disk looks like a restart, so every start would take 42 s.

## Elsewhere

- A corrupt batch that no peer supplied at once was discarded, and fetched again only if it was finalized. That now repeats the copy.
- A rebuilt node copied snapshots only after a failed repair or after 60 s, and was ready before that. A deleted
  `stored-snapshots/` went unnoticed in the same way. Readiness now needs the coverage of the snapshots that f+1 members list.

## Tests

`an_unordered_batch_survives_the_rebuild_of_each_member_in_turn` (empty disks, old disks, one silent peer) and
`a_rebuilt_member_holds_the_snapshots_once_it_is_ready` fail without the fix. The tester's case
`ordering/storage-rebuild-loses-unordered-batch.mjs` passes, both with and without the fix of HALT-5, which makes its trigger rarer.

## Cost

A starting storage node is unready while its group has no quorum, and until it has copied the snapshots at 25 MB/s.
Each peer reads the segments of the last certificate lifetime once. A rebuilt node can store those batches twice.
