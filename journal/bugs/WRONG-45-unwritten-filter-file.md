# WRONG-45: after a failed write of a filter's file, a restart repeated its logs

Found by a model tester of the fixes, with the case `3-descriptor-shortage-repeats-filter-logs.mjs`. Ten transfers that were polled during a shortage of descriptors were reported twice.

**Cause.** The failure was only logged, and the next process trusted the old cursor.

**Fix.** A failed write removes the file, which needs no descriptor. The next successful write creates it again.

**Test.** "A filter whose file could not be written repeats no logs after a restart" in `rpc-restarts.test.ts`, seen to fail without the fix.

**Case.** The tester's case exits 0.

**Cost.** A restart before that next write gives "filter not found". If the removal fails too, as on a read-only disk, the old cursor stays.
