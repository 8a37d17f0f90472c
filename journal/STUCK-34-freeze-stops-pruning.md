# STUCK-34: a freeze stops pruning

Found by a model tester of the fixes after `8b6a3d3`.

Frozen at height 46, nothing was pruned at 3,359, in one run. Since the fix of LOSS-11, a frozen rollup takes no snapshot, so its coverage stays
behind. Open, and without a test. That fix stays, because the loss was worse.
