# STUCK-36: no storage rebuild after a frozen rollup's verifiers were replaced

Found by a model tester of the fixes after `8b6a3d3`.

## How it showed

With retention, a storage node lost its disk after `freeze` and `set-verifiers`. It stayed unready until `resume`.

## Cause

Former verifiers' snapshots were not copied and did not count, so the batches that had been pruned under them were required
again. Without that wait, rebuilds in turn would have lost the only snapshots.

## Fix

A node copies a former verifier's snapshot if f+1 members list it and the current ones do not cover it, and is unready until
then. It still fetches the committed batches below such a snapshot, but passes those that a quorum lacks, as for STUCK-35.
Such a snapshot permits no deletion.

## Elsewhere

Repair judged an old block's batches by that block's verifiers, whose snapshots may have been deleted since. It now uses the
current ones. The new verifiers can also upload during the freeze (STUCK-34).

## Tests

`a_rebuilt_member_holds_the_snapshots_of_the_former_verifiers_of_a_frozen_rollup` rebuilds all four members in turn, and
fails without the fix. The tester's script passes.

## Cost

A rebuild copies those snapshots too.
