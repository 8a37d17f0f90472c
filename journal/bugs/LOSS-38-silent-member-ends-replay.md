# LOSS-38: a silent storage node ended the replay for good

Found by a model tester.

**How it showed.** Three of four storage nodes were rebuilt in turn. The fourth was down for seconds while all rollup nodes were rebuilt. Their receipts within the retention never returned.

**Cause.** The [replay](LOSS-4-replay-from-older-snapshots.md) took the lists of a quorum as complete, but members do not copy older snapshots from each other.

**Fix.** Unless a replay has restored everything, the node tries again until every member has answered or nothing within its retention is missing.

**Test.** `a_replay_waits_for_the_only_storage_node_with_older_snapshots`, seen failing without the fix.

**Cost.** While a member is down or runs `8b6a3d3`, such a node asks again after pauses that double up to an hour.
