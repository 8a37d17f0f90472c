# WRONG-29: an older viem's watcher repeated its logs after a restart of the node

Found by a model tester of the fixes after `8b6a3d3`. viem 2.40.0 reported deposits 1 to 4 twice.

**Cause.** After "filter not found", viem up to 2.58.0 installs the filter again with its first `fromBlock`, which nodes honour since the fix of WRONG-19.

**Fix.** The filter is not lost. A poll that advances a log filter first writes it and its cursor to a file, with a sync if it returns logs. A poll of an unknown
id reads that file. This also covers an expiry. The first version stored only filters that had delivered logs from a `fromBlock`, which left STUCK-44.

**What no node can do.** Another node gets the same `eth_newFilter` from an old viem that has seen the logs since `fromBlock` as from a new one that has not. It
delivers them, because a repeated log can be recognized and a missing one cannot.

**Test.** "A filter continues after the blocks that it has polled, with or without logs" in `rpc-restarts.test.ts`, seen to fail without the fix.

**Case.** The tester's `3-viem-watcher-repeats-deposits.mjs` exits 0, and so does WRONG-19's case.

**Cost.** Such a poll takes a write on a query thread. A node keeps at most 4,096 files of at most 128 KiB. An exit between the write
and the answer skipped that page (WRONG-41). `eth_uninstallFilter` and the poll of an unknown id can need a query thread.
