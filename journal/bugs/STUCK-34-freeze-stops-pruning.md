# STUCK-34: a freeze stopped pruning

Found by a model tester of the fixes after `8b6a3d3`.

## How it showed

A rollup was frozen between its last input and its next snapshot. Frozen at height 46, nothing was pruned at 3,359.

## Cause

The fix of LOSS-11 refused every snapshot of a frozen rollup, so its coverage stayed behind its last input.

## Fix

Storage nodes take the one snapshot that pruning waits for: that of the last input, if it is committed and not yet covered.
The offers take effect together, once every current verifier has uploaded that block. Until then the earlier snapshots
stay. A threshold would not do, because a freeze exists for the case that a threshold of keys is stolen.

Keeping the earlier snapshots beside the new ones was rejected: they are useless once the inputs after them are pruned.

## Elsewhere

A storage node copied any snapshot of a current verifier that one peer listed. During a freeze it now needs f+1.

## Tests

`pruning_passes_a_frozen_rollup_once_every_verifier_has_uploaded_its_last_block` fails without the fix. The first version
refused the last verifier's repeated offer, which confirms an upload. The tester's script passes.

## Cost

While one verifier of a frozen rollup is down, pruning waits until it returns or the governors remove it. If all keys are
stolen, they can replace the snapshots once, as they could before the freeze; uncommitted input stays regardless. That
input still holds the validators' logs, as it did in `8b6a3d3` (KNOWN-9).
