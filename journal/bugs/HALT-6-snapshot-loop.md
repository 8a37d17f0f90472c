# HALT-6: an idle rollup loaded snapshots of its own block without end

Found by a model tester of 8b6a3d3 (ordering).

## How it showed

An idle rollup's nodes were down past the validators' retention. Each then loaded about 24,700 snapshots, and a deposit
took 20 minutes.

## Cause

A snapshot of the same block with another resume height counted as progress, so the node never reached the replay that
starts at the validators' earliest height.

## Fix

Only a snapshot of a later block is loaded. A wrong resume height is corrected by the replay, as described for SEC-6. An
outdated snapshot is recognized from its descriptor or its first chunk.

## Elsewhere

Every other transition of `chain/sync.rs` that resets the count of failures follows executed blocks or a finished replay.

## Tests

`idle_rollup_resumes_after_the_validators_have_pruned_its_resume_height` loads 8,075 snapshots and times out without the fix.
Its first two versions showed nothing, because their forced deposit was not ordered while the rollup's nodes were down.
The tester's case `ordering/idle-rollup-outage-with-retention.mjs` passes.

## Cost

None known.
