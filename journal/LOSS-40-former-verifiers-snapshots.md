# LOSS-40: a replay ignores former verifiers' snapshots that only one storage node has

Found by a model tester, in [LOSS-4's replay](LOSS-4-replay-from-older-snapshots.md). **Open.**

**How it showed.** Three of four storage nodes were rebuilt in turn. Then a rollup lost its nodes and got three new verifiers. The new nodes turned ready, but all 52 requests for receipts
within the retention gave error 4444, and nothing about the replay was logged. That happened in 2 of 2 runs. With only two rebuilt storage nodes the receipts returned.

**Cause.** `list_older_snapshots` accepts a descriptor only if a current verifier has signed it or f+1 members list it. Members do not copy older snapshots, so those of the only survivor are dropped.
Every member has answered, so the replay counts as finished and is not tried again.

**Likely fix.** Keep such descriptors as a last resort, within `max_chunk_count`, as `list_sources` does for the newest snapshots. No fix was attempted, for lack of time.

**Test.** `a_replay_uses_the_snapshots_of_former_verifiers_that_only_one_storage_node_has` is expected to fail. Its last assertion holds if every member lists its older snapshots.
