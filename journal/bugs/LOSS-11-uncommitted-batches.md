# LOSS-11: stolen verifier keys had a frozen rollup's uncommitted batch pruned

Found by a model tester of 8b6a3d3 (byzantine).

## How it showed

With retention, two stolen keys of a frozen rollup offered empty snapshots with the highest position. Its uncommitted batch
was pruned, so it could never resume.

## Cause

Pruning trusted a threshold of verifiers alone, although a freeze exists for the case that those are stolen.

## Fix

Repair records the height of each chain's first uncommitted input. Neither pruning nor the height that validators are
told passes it, whatever the snapshots claim and whenever they were offered. A frozen rollup's offers are refused, because
an offer also deletes the signer's previous snapshot.

## Elsewhere

A rebuilt node skipped blocks, and left out batches, by the same claims. It now fetches every uncommitted batch, and skips
only as far as f+1 members of its group, or the pruning of f+1 validators, confirm.

A threshold of stolen keys can still have committed batches pruned before the freeze. The rollup then resumes only from a
correct node's state or snapshot at the last commitment.

## Tests

`no_snapshots_replace_an_uncommitted_batch` and `the_verifiers_of_a_frozen_rollup_cannot_replace_their_snapshots` fail
without the fix. The storage tests' harness now attests to the blocks that it orders. The tester's case
`byzantine/frozen-rollup-batches-pruned.mjs` passes.

## Cost

While a rollup is frozen, validators keep the blocks since its last snapshot. STUCK-34 has the one snapshot that
is taken meanwhile.
