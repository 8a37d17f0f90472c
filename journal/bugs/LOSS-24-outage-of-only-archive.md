# LOSS-24: an outage takes the earlier proofs of the only rollup node without retention

Found by a model tester of the fix of LOSS-4.

**How it showed.** Every node pruned, except one operator. It was stopped for longer than the retention while payments continued. It then loaded a
snapshot, and answered 4444 for the delivery and outcome proofs from before the outage. It kept their blocks and receipts. No funds depend on these proofs.

**Cause.** An import keeps a queue's earlier entries only as a prefix, which is not served until the gap after it is filled, and deletes any entries after
that prefix. Once every other node has pruned the gap, nothing can fill it.

**Fix.** A proof under a current header needs hashes from the gap, which nobody has. One under a header from before the gap does not. So each checkpoint
stores the finalized outbox's proof, which it builds from the base feed without a request. An import keeps every earlier range of a queue with that proof,
and the delivery and outcome proofs fall back to it. A copy or a backfill that reaches a range joins it. A node with retention keeps such a range too, until
it expires.

Pruning peers could have kept the gap's hashes instead. They do not know where the gap starts, so they would have to keep all hashes for ever.

**Test.** `the_only_node_without_retention_keeps_its_earlier_proofs_after_each_outage` verifies both kinds of proof after two outages. It replaces the test that was
expected to fail, which required the gap itself to be filled. It fails without the fix. The tester's script passes.

**Cost.** A checkpoint writes one more row for each chain whose outbox has changed, with a Merkle path for each channel.

**Limits.** The messages of the outage itself are deleted by the others' retention. After a crash, that includes those of the last checkpoint interval. A gap that
`8b6a3d3` left has no earlier range, and peers copy only the newest range.
