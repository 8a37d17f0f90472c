# STUCK-12: an idle replica resent transactions without end

Found by a model tester of 8b6a3d3 (RPC). It sent 37 MB/s after its upstream's pool had been full once.

**Cause.** A refused call is repeated as it is, until a change of batcher rebuilds it from the pool. With one target, that change never came.

**Fix.** After 500 ms of refusals, the call is rebuilt with one target too.

**Test.** `a_call_that_the_only_batcher_refuses_is_not_repeated_once_its_transactions_are_finalized`. The tester's case `rpc/follower-resends-without-end.mjs` passes.

**Cost.** None known.
