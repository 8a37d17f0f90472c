# WRONG-36: a restart made a filter repeat the logs of `eth_getFilterLogs`

**Found by** a model tester of the fix of STUCK-51, which caused it, with the case `1-restart-repeats-filter-logs.mjs`. After a restart, the first poll returned three old logs as new.

**Cause.** `eth_newFilter` stores the cursor at `fromBlock`, and `eth_getFilterLogs` advanced it only in memory.

**Fix.** `eth_getFilterLogs` stores the cursor too. The test is "a filter continues after the blocks that it has polled" in `rpc-restarts.test.ts`.

**Still open.** The file lacks the block of the installation, so a first `eth_getFilterLogs` after a restart skips nothing. Taking the head at the
restart instead would omit new logs from the changes. The fix is one more field in the file; it was not built. Its test is expected to fail.

**Cost.** One write without a sync for each `eth_getFilterLogs`.
