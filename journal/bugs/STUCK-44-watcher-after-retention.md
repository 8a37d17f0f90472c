# STUCK-44: with retention, a restart ended viem's watcher of rare events

Found by a model tester of the fixes after `8b6a3d3`. Of three deposits, only the one before the restart was reported, and each later poll failed with error 4444.

**Cause.** viem advances its position only at a log. After "filter not found" it named a pruned block, which nodes refuse since the fix of WRONG-19.

**Fix.** Every log filter's cursor is stored, also after a poll without logs (`WRONG-29-repeated-logs.md`), so viem never installs it again. On another or a rebuilt
node the error remains, and is true: that node cannot rule out a log in the blocks that it lacks.

**Test.** The filter without logs in "a filter continues after the blocks that it has polled, with or without logs", seen to fail without the fix.

**Case.** The tester's `6-watcher-stuck-after-retention.mjs` exits 0.

**Cost.** A write without a sync for each poll that passes a block.
