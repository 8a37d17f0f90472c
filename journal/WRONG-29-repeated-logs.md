# WRONG-29: an older viem's watcher repeated its logs after a restart of the node

Found by a model tester of the fixes after `8b6a3d3`. viem 2.40.0 reported deposits 1 to 4 twice.

**Cause.** After "filter not found", viem up to 2.58.0 installs the filter again with its first `fromBlock`, which nodes honour since the fix of WRONG-19.

**Fix.** The filter is not lost. A poll that returns logs of a filter with a `fromBlock` first writes the filter and its cursor to a file, and a poll of an unknown
id reads that. A filter that has delivered nothing needs no file, because starting it again repeats nothing. This also covers an expiry.

**What no node can do.** Another node gets the same `eth_newFilter` from an old viem that has seen the logs since `fromBlock` as from a new one that has not. It
delivers them, because a repeated log can be recognized and a missing one cannot.

**Test.** "A filter with a fromBlock continues after the logs that it has delivered" in `rpc-restarts.test.ts`, seen to fail without the fix.

**Case.** The tester's `3-viem-watcher-repeats-deposits.mjs` exits 0, and so does WRONG-19's case.

**Cost.** Such a poll takes a durable write on a query thread. A node keeps at most 4,096 files of at most 128 KiB. As after any lost answer, a crash between the write
and the answer skips that page. `eth_uninstallFilter` and the poll of an unknown id can need a query thread.
