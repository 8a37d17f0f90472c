# LOSS-24: an outage takes the earlier proofs of the only rollup node without retention

Found by a model tester of the fix of LOSS-4. Open.

**How it showed.** Every node pruned, except one operator. It was stopped for longer than the retention while payments continued. It then loaded a
snapshot, and answered 4444 for the delivery and outcome proofs from before the outage. It kept their blocks and receipts. No funds depend on these proofs.

**Cause.** An import keeps a queue's earlier entries only as a prefix, which is not served until the gap after it is filled, and deletes any entries after
that prefix. Once every other node has pruned the gap, nothing can fill it.

**Why it is open.** A proof of an earlier entry against a current header needs nodes from the gap. Snapshots or pruning peers would have to keep them,
and the history would have to serve several ranges of a queue. That changes stored formats, and there was no time for an attempt.

**Test.** `the_only_node_without_retention_keeps_its_earlier_proofs_after_an_outage` is expected to fail.
