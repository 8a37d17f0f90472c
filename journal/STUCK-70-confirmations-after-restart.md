# STUCK-70: a restart ends the empty blocks of a wait for confirmations (open)

Found by a model tester of the clients, with the case `8-confirmations-hang-on-idle-rollup.mjs`. viem's wait for 4 confirmations on an idle rollup timed out after a restart of its node. The transfer was final.

**Cause.** A node keeps a client's read of a receipt only in memory, and viem reads it again only once the block number has risen.

**Options.** They were judged by reading; none was built.

| Option | Objection |
|---|---|
| After a start, treat every polling client as waiting for the newest block with receipts | Each restart would give up to 64 empty blocks to clients that only poll the number, and needs a search for that block |
| Store the reads | A write for each receipt, and a WebSocket's client has no identity after its connection |

One confirmation is final here, so a wait for one is not affected.

**Test.** "A wait for a confirmation on an idle chain outlives a restart", in `rpc-restarts.test.ts`, is expected to fail.
