# LOSS-30: a node without retention skipped blocks although storage nodes prune

Found by a model tester of the fix of LOSS-28.

**How it showed.** Only the storage nodes had a retention. A verifier was down for less than that, and loaded a snapshot. Pruning overtook its backfill, and the gap stayed.

**Cause.** Before it skipped blocks, the node asked only the validators whether they had pruned.

**Fix.** It also asks its storage group, and replays if any node is known to prune. The copy of blocks in LOSS-4 covers the case that such a replay fails.

**Test.** `a_node_without_retention_skips_no_block_if_only_storage_prunes` fails without the fix.

**Cost.** Such a node catches up more slowly on those networks. A hung storage node delays its choice of a snapshot by 1 s.
