# LOSS-40: a replay ignores former verifiers' snapshots that only one storage node has

Found by a model tester, in [LOSS-4's replay](LOSS-4-replay-from-older-snapshots.md).

**How it showed.** Three of four storage nodes were rebuilt in turn. Then a rollup lost its nodes and got three new verifiers. The new nodes turned ready, but all 52 requests for receipts
within the retention gave error 4444, and nothing about the replay was logged. That happened in 2 of 2 runs. With only two rebuilt storage nodes the receipts returned.

**Cause.** `list_older_snapshots` accepted a descriptor only if a current verifier has signed it or f+1 members list it. Members do not copy older snapshots, so those of the only survivor are dropped.
Every member has answered, so the replay counts as finished and is not tried again.

**Fix.** The node fetches the verified registry at such a descriptor's base height, and treats the descriptor like a current verifier's if that registry names its signer. If the registry cannot be fetched, it tries again later.
Accepting any signer as a last resort was rejected: a lying member could then supply 64 slow downloads under its own key.

What a lying member can still do is bounded:

| Attempt | Bound |
|---|---|
| An invented signer | Nothing is downloaded |
| A large or false snapshot | The size limit of that time's verifiers applies, and the state is checked against its finalized commitment as before |
| A very old genuine snapshot of a former verifier, whose replay stores every later message | Ignored beyond twice the retention and its margin |
| Genuine descriptors whose chunks it withholds, also of current verifiers | The first attempt allows each member one failed download, and each further attempt one more. Skipping it for good would also skip a correct member that has lost one chunk |

**Tests.** `a_replay_uses_the_snapshots_of_former_verifiers_that_only_one_storage_node_has`, `a_replay_downloads_no_snapshot_that_one_storage_node_lists_under_its_own_key` and
`a_storage_node_that_withholds_the_chunks_of_many_snapshots_delays_a_replay_by_one_timeout`, each seen failing with its part disabled. No test covers the limit on age.
On real processes, the new verifier returned 0 of 10 receipts before the fix and all 10 with it, in one run each.

**Cost.** One request to a validator for each height of a former verifier's listed snapshot.
