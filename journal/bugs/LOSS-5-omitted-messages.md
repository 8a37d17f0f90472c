# LOSS-5: one verifier's snapshot made rebuilt nodes lose a sent payment

Found by a model tester of 8b6a3d3 (byzantine).

## How it showed

With retention and a third rollup down, a snapshot that omitted one undelivered payment was preferred to the correct ones.
After rebuilds in turn, no node could prove the payment.

## Cause

Without the consumers' proofs, an import took the snapshot with the fewest unproved omissions, summed over all queues.

## Fix

The import merges the snapshots: it keeps the oldest state, each queue's longest entries and all release nodes. An
omission that no consumer proves is accepted only once a threshold of verifiers have each supplied a snapshot that was
merged, or an invalid one. One of them is correct, and omits only what was proved consumed. By induction no correct node
has a gap to upload or to fill later.

Two designs were rejected without being built. Waiting for the consumers deadlocks rollups that are rebuilt together.
Choosing one snapshot that omits no more than a threshold of others can fail, because correct snapshots can be incomparable.

## Elsewhere

An export left out messages that were consumed, but whose return was still on its way. With retention nothing restored
them, although unresolved messages are promised to stay. It now starts at the resolved count. A replica with an upstream
still takes that upstream's omissions; no node of the chain takes entries from it.

## Tests

`one_verifier_cannot_omit_an_undelivered_message_while_consumers_are_unreachable` and
`snapshot_holds_a_consumed_message_until_its_return_is_consumed` fail without the fix. The tester's case
`byzantine/snapshot-omits-sent-message.mjs` passes.

## Cost

While a consumer is down and fewer than a threshold of verifiers have a newer snapshot, a node that cannot replay stays unready.
