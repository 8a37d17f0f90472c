# STUCK-36: no storage rebuild after a freeze with new verifiers

Found by a model tester of the fixes after `8b6a3d3`.

The former verifiers' snapshots do not count, and since the fix of LOSS-11 the new ones cannot upload before `resume`. Open, and without a test.
