# WRONG-46: a concurrent poll brought an uninstalled filter back

A lead of a model tester of the fix of STUCK-52, which a model developer reproduced on real processes. A poll after `eth_uninstallFilter` got a list instead of "filter not found".

**Cause.** A poll that had started before wrote the filter's file again, and the next one installed the filter from it.

**Fix.** Only an installed filter is written, and the removal waits for a running poll.

**Test.** "A poll during its uninstallation does not bring a filter back" in `rpc-restarts.test.ts`, seen to fail without the fix.

**Cost.** None.
