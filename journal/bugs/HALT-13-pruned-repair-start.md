# HALT-13: a rebuilt storage node waited for a pruned base height

Found by a model tester of 8b6a3d3 (operations).

## How it showed

With retention, an added or long idle rollup got an input, and a storage node was then rebuilt. It stayed unready, and
repaired nothing, until that rollup had new snapshots.

## Cause

Validators prune past the snapshot of a rollup without later input. Once it had one, repair skipped no further than that snapshot.

## Fix

Repair skips to the validators' earliest height if the node holds every snapshot of that rollup that f+1 members list.

## Elsewhere

Snapshots of former verifiers were not copied, which became STUCK-36.

## Tests

`a_rebuilt_member_skips_pruned_blocks_that_precede_the_first_input_after_a_snapshot` fails without the fix. Both variants of
the tester's script pass.

## Cost

None known.
