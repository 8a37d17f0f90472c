# LOSS-35: one unreachable batch made a node without retention skip blocks

Found by a model tester of the fix of LOSS-28.

**How it showed.** On a pruned network, the storage nodes were paused for 9 s during a replay. The node loaded a snapshot, and pruning overtook its backfill.

**Cause.** Only a slow replay checked whether the node may skip blocks. A timeout led to a snapshot at once.

**Fix.** Such a node repeats the replay for 30 s, after which the batch counts as lost. Data that is reported missing still leads to a snapshot at once, and the node then copies the blocks from the verifiers.

**Test.** `a_node_without_retention_skips_no_block_while_storage_is_briefly_silent`. The tester's script passes.

**Cost.** While storage is unreachable, such a node catches up 30 s later.
