# STUCK-4: a subscription ended on an open connection

Found by a model tester of 8b6a3d3 (connectors). After a snapshot, ethers got an unhandled rejection and no further events.

**Cause.** A subscription whose next block was missing ended with a notification that has `error` in place of `result`.

**Fix.** Any subscription that cannot continue closes its connection instead.

**Test.** `a_subscription_whose_next_block_a_snapshot_skips_closes_its_connection`. The tester's case `connectors/subscription-ends-on-open-socket.mjs` passes.

**Cost.** The connection's other calls and subscriptions end too.
