# STUCK-30: restarts stopped the pruning of outboxes

Found by a model tester of operations. A node whose uptime stayed below `retention_ms` kept every outbox entry.

**Cause.** Entries are pruned below a sample of the resolved counts that is a retention period old, and the samples were in memory.

**Fix.** The history stores them by base timestamp, and the cutoff for blocks selects the sample.

**Test.** `a_node_that_restarts_within_each_retention_period_prunes_its_outbox`.

**Cost.** About 17 metadata rows, and one sync for each round of pruning.

The tester's case failed its setup twice: the restarted node had pruned, but its reference peer still served the entry. By reading, an idle
node keeps its last appends in memory. A port that adds one later transfer, and so another sync, passes.

The port of the case, with its longer first uptime, exits 1 on `8b6a3d3`.
