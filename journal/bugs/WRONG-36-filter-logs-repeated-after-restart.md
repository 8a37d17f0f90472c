# WRONG-36: a restart made a filter repeat the logs of `eth_getFilterLogs`

**Found by** a model tester of the fix of STUCK-51, which caused it, with the case `1-restart-repeats-filter-logs.mjs`. After a restart, the first poll returned three old logs as new.

**Cause.** `eth_newFilter` stores the cursor at `fromBlock`, and `eth_getFilterLogs` advanced it only in memory. The file also lacked the block of the installation, so a first
`eth_getFilterLogs` after a restart skipped nothing.

**Fix.** `eth_getFilterLogs` stores the cursor, and the file has that block. Taking the head at the restart instead would omit new logs from the changes.

**Tests.** In `rpc-restarts.test.ts`, "a filter continues after the blocks that it has polled" and "a filter that is first read after a restart does not repeat those logs". The
second was seen to fail without the new field.

**Case.** The tester's case exits 0.

**Cost.** One write for each `eth_getFilterLogs`, with a sync if it moves the cursor. No release has written the earlier layout.
