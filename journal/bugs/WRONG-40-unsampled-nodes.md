# WRONG-40: the explorer claimed final outcomes before it had sampled the nodes

Found by a model that read the test "a frozen explorer shows the age of its data" for races.

**Symptom.** If the first sample of the channels ended before that of the nodes, the page said "Every sent message has its final outcome", whatever blocks were waiting.
That test freezes the explorer at this text, and then waits for the age of a node sample that need not exist.

**Cause.** A section without a sample had the age 0, and no stalls.

**Fix.** The text needs a sample of the nodes.

**Test.** "no final outcome is claimed before the nodes have been sampled" in `explorer.test.ts`, which failed before the fix.

**Cost.** None.

**A race in its test** failed a full run once. The test's route was installed while the previous page still polled an explorer that had exited, so its fetch was refused. The test now leaves that page first. No assertion changed.
