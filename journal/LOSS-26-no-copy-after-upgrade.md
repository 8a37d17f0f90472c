# LOSS-26: after the upgrade, a node does not copy the proofs that an earlier snapshot skipped

Found by a model tester of the fix of LOSS-4. Open.

**How it showed.** On a pruned network of `8b6a3d3`, three of a rollup's four nodes were rebuilt. After the upgrade they were ready, and still lacked the
proofs of resolved messages. A rebuild of the fourth then lost those proofs. No funds depend on them.

**Cause.** The copy starts only from the mark that an import stores, and `8b6a3d3` stored none.

**Why it is open.** Setting the mark once, when older data with a truncated queue is opened, should fix it. That changes the readiness of every upgraded
node that has pruned, and there was no time to test it.

**Test.** `a_node_copies_the_resolved_messages_that_a_snapshot_skipped_before_its_upgrade` is expected to fail. It builds the same stored state with the current code.
