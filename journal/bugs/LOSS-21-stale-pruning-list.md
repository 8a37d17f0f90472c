# LOSS-21: a storage node trusted a stale list of pruning peers

Found by a model tester of the fix of STUCK-35.

**How it showed.** While an archive node was stopped, a peer's `retention_ms` was removed. The first returned while that peer was down, and was ready
without the batches that only the peer held. Rebuilding the peer lost them.

**Cause.** What a node had stored about a silent peer overruled its running peers.

**Fix.** A silent peer no longer counts as pruning once f+1 members answer without listing it.

**Test.** `a_member_learns_from_its_group_that_a_silent_peer_no_longer_prunes`. The tester's script passes.

**Cost.** If f+1 members have lost that knowledge, a node with a gap waits for the silent peer.
