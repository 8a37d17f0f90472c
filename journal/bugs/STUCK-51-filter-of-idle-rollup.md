# STUCK-51: a restart lost a log filter of an idle rollup

Found by a model tester of the fix of STUCK-44. An ethers listener reported none of two later transfers.

**Cause.** Only a poll that passed a block stored the filter.

**Fix.** `eth_newFilter` stores it. If the query queue refuses that job, the call still succeeds, and the first poll after a block stores it.

**Test.** The unpolled filter in "a filter continues after the blocks that it has polled, with or without logs", seen to fail without the fix.

**Case.** The tester's `5-restart-loses-filter-of-idle-rollup.mjs` exits 0.

**Cost.** `eth_newFilter` takes a query thread for a write without a sync. Unpolled filters count toward the 4,096 files.
