# Quotas in a validator

## Problem

A transaction that forces an item into a rollup waits in the pool until that rollup has capacity. With the rollup stopped,
16 MiB of them filled each validator's one quota, and no deposit or ledger transfer was admitted.

## Options

| Option | Verdict |
|---|---|
| Refuse when the rollup's cap is full | Loses the ordinary burst that the next commitment would admit |
| Expire waiting transactions | Their ledger node submits them again |
| Include the payment without its item | Takes a fee for nothing, which voters refuse |
| **A quota for each origin and target** | Built: 16 MiB for the ledger itself, 4 MiB for a rollup, and 32 MiB for all rollups, past which a rollup can still have one transaction |

Selection also skips what waits for a full rollup before it measures anything. Such a transaction could end the selection
for those behind it, and its origin took a share of the block that it could not use.

## Siblings

| Queue | Finding |
|---|---|
| The four archive readers | One queue for everyone, in which an anonymous peer could have 4,096 queries ahead of a starting node's. Now a peer has two queries active, and so do all unregistered peers together |
| Deliveries | A full pool evicts from its largest queue |
| Slots, attestations, votes, evidence | By signer |
| Changes and fault requests | Need the approvers' or the fault key |
| Early signature checks | Shared, but a full queue only defers a check |
| Consensus channels | 128 messages for each validator and channel |
| Connections, requests and buffers | By registered peer; anonymous ones share by host, with a guaranteed part |
| Send queues | By peer and method |
