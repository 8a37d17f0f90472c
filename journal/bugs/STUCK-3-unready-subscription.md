# STUCK-3: viem's watcher never resumed after a restart

Found by a model tester of 8b6a3d3 (connectors). It reconnected before the node was ready.

**Cause.** Its one `eth_subscribe` got -32002, and viem repeats that only on a new connection.

**Fix.** The node holds a request for one of Ethereum's subscriptions until it is ready, and closes the connection after 8 s. Accepting at once
would have skipped the blocks up to readiness.

**Test.** `a_request_to_subscribe_waits_until_the_node_is_ready`. The tester's case `connectors/viem-watcher-stops-after-restart.mjs` passes.

**Cost.** A client learns only after 8 s that it should subscribe elsewhere.
