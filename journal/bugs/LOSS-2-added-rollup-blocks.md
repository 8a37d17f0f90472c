# LOSS-2: validators pruned the inputs of an added rollup

Found by a model tester of 8b6a3d3 (recovery).

## How it showed

With retention, two verifiers of an added rollup were down during two staggered restarts of the validators and storage
nodes. The validators pruned its inputs, and a deposit stayed `sent`.

## Cause

Until the log advanced, a restarted storage node used the genesis registry with its stored progress. It reported that no
rollup needed any block.

## Fix

A node takes the newest finalized registry from f+1 validators, which they supply while the log is stopped too. Until
then it reports no rebuild height, prunes nothing and takes no snapshot. A chain that has input in its progress, but is
not in its registry, counts as height 0. The answer never exceeds the progress, so it holds for every chain that the
node has not heard of. That made an answer by chain, and a new encoding, unnecessary.

## Elsewhere

The same registry let a revoked verifier store snapshots, and counted them for pruning. Uploads still use the genesis
registry for that moment; they delete nothing.

## Tests

`a_restarted_member_releases_no_block_of_a_rollup_that_it_does_not_know_yet` fails without the fix. The tester's case
`recovery/added-rollup-blocks-pruned.mjs` passes.

## Cost

One more request to each validator at the start.
