# WRONG-56: an unsent answer of `eth_getFilterLogs` made a filter skip its old logs (partly fixed)

Found by a model tester of the fix of WRONG-49, with the case `9-refused-filter-logs-skip-history.mjs`. The answer was refused for its batch's size, and `eth_getFilterChanges` then returned 0 of 2,000 logs.

**Cause.** The call moved the cursor past the blocks from before the installation at once.

**Fix.** That move is a page of the cursor (WRONG-49), so a refusal or a closed connection undoes it.

**What remains.** The file has the move before the answer is written, so a restart in between skips those blocks. Storing it afterwards would make a crash right after the answer repeat all of
the filter's old logs, which the test of WRONG-36 forbids; a socket and a file cannot be written atomically. The move is also immediate while another page of the filter is unsent. In both cases the client has
an error, and a second `eth_getFilterLogs` returns the logs.

**Tests.** "A filter keeps its old logs if the answer of eth_getFilterLogs is refused" in `rpc-filter-pages.test.ts`, seen to fail without the fix. `rpc-restarts.test.ts` has a closed connection, and a restart, which is expected to fail.

**Case.** The tester's case exits 0.

**Cost.** Another write of the file. A poll in the same batch as that first call takes a second, and is empty.
