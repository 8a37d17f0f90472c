# STUCK-70: a restart ended the empty blocks of a wait for confirmations (open for `newHeads`)

Found by a model tester of the clients, with the case `8-confirmations-hang-on-idle-rollup.mjs`. viem's wait for 4 confirmations on an idle rollup timed out after a restart of its node. The transfer was final.

**Cause.** A node keeps a client's read of a receipt only in memory, and viem reads it again only once the block number has risen.

**Fix.** For a client that polls `eth_blockNumber`, the newest receipt from before the node's start counts as read at that start. The node finds it once, in the last 64 headers. The usual bounds apply: 64 confirmations and 15 minutes.
Storing the reads was not built: it needs a write for each receipt, and a WebSocket's client has no identity after its connection.

**Test.** "A wait for a confirmation on an idle chain outlives a restart", in `rpc-restarts.test.ts`, failed with the program from before the fix. The case, rebuilt from this description, timed out after 60 s before the fix and ended in 14 s after it.

**Cost.** After a restart, a client that only polls the number can cause up to 63 empty blocks on an idle chain. Further restarts add none for the same receipt.

**Still open.** A `newHeads` subscriber loses its record with its connection, with or without a restart. The same rule for subscribers was not built: every passive subscriber of a restarted node would keep a quiet chain
making blocks for three minutes, and a reconnection without a restart would stay uncovered. "A wait for a confirmation by `newHeads` outlives a restart" is expected to fail. One confirmation is final here, so a wait for one is not affected.
