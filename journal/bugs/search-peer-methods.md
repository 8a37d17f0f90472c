# A search of every peer method, and of every number that a corrupt rollup can commit

A model read each handler for the mistake behind SEC-1 to SEC-4: work or memory that precedes authorization, or that no limit counts. It found
SEC-35 and SEC-36. All rows come from reading, apart from what those two files measured.

## What bounds every method

Anyone can connect, and the handshake authenticates a key. A request has at most 16 MiB. A registered peer, or all unregistered peers together, can have
4,096 open requests or 512 MiB of them, and 512 MiB of buffers. A connection with 32 MiB of one method's responses unread gets no more, and a call that is sent as a notification is dropped (**SEC-36**). Unless a row
says *deferred*, the request is decoded on the connection's task, before any check of the caller. That takes time in proportion to its bytes, and up to 8
times as much memory for a moment. A *turn* is a place in `PeerPermits`.

## Validators

| Method | Who may call | Before that check | Bounds |
|---|---|---|---|
| `SubscribeBase` | Anyone | Keeps its filter | A cursor and no queue; 8 MiB in flight; a turn for each old block |
| `GetBaseStatus` | Anyone | | Constant |
| `GetCheckpoint`, `GetHeaders` | Anyone | Deferred | A turn; one registry, or 2,048 headers |
| `GetBlocks` | Anyone | | A turn; 256 blocks or 4 MiB |
| `GetRegistryProof`, on every node | Anyone | | One stored checkpoint |
| `ListSettlementSnapshots`, `GetSettlementSnapshot` | Validators | The list waits for a turn | One snapshot |
| `PostSlots` | Anyone, with a leader's signature | Deferred, unless a leader posts at most 16 of its own | 512 KiB a slot, 128 MiB a signer |
| `PostAttestation` | Its signer, a verifier | Hashes and compressed bytes, dropped at once | 256 reports, 40,000 releases, 16 MiB decompressed; a turn if large |
| `PostEpochVote` | Its signer, a leader | Fixed size | One vote each |
| `PostEquivocation`, `PostFault` | Anyone, with a leader's or the fault key's signatures | Deferred | A turn; two for each leader; 64 faults |
| `PostLedgerTransactions` | Validators | Deferred | One thread and 48 MiB for each, and one call for each further rollup |
| `PostDeliveries` | Anyone | Deferred | A turn; 256 KiB a proof; a pool of 32 MiB that evicts from its largest queue |
| `PostChange` | Anyone, with governors' signatures | Deferred (**SEC-35**) | A turn; 131,072 operations; one for each sequence number |
| `ConsensusMessage`, `BlockMessage`, `BackfillMessage` | Validators | Bytes, dropped at once | 128 messages for each peer and channel, of 128 KiB or one entry |
| `GetHighestCertificate`, `HasIntactLog` | Anyone | | Constant |
| `GetReceivedVotes`, `GetNewestFinalization` | Validators; others get nothing | | 8 votes; one certificate |
| `GetLogEntries` | Validators | 256 indexes | One request each at a time; 1 MiB |

## Storage nodes

| Method | Who may call | Before that check | Bounds |
|---|---|---|---|
| `UploadBatches` | Sequencers | Decoded, dropped at once | 4 MiB, and each sequencer's quota |
| `GetBatches`, `GetStoredSnapshotChunk` | Anyone | | A turn (**SEC-36**); 4,096 digests and 4 MiB; one chunk |
| `ListUnexpiredBatches` | The group's members | Fixed size | One page |
| `OfferSnapshot` | Its signer, a verifier | Decoded, dropped at once | 16,384 chunks; one for each verifier |
| `UploadSnapshotChunk` | A verifier with an offer | Waits for the one writer, with its 2 MiB | **No turn**: a flood can delay uploads of snapshots, and so pruning, but no payment |
| `ListStoredSnapshots`, `GetRebuildHeight` | Anyone | | One descriptor for each verifier; one pass over the chains |

## Sequencers

| Method | Who may call | Before that check | Bounds |
|---|---|---|---|
| `SubmitTransactions` | The chain's nodes | Decoded; a refusal for each chain (**SEC-35**) | 2,048 chains; each node's share of a queue |
| `SubmitDeliveries` | Anyone | Waits 100 ms for its header | 4,096 proofs, on the compute pool above 512 entries; the delivery pool |
| `SubscribeSequencer` | Anyone | | 2,048 chains; 128 updates, which share their batches |
| `SubscribeRelayerExits` | Anyone | | 65,536 indexes |
| `ShareCertificates`, `ShareSlot`, `ShareSlotPart`, `ShareLosingSlot` | Sequencers | Decoded, dropped at once | The order book's limits, which this search did not read |
| `RequestSlots` | Sequencers | Fixed size | 256 slots |

## Rollup nodes and replicas

| Method | Who may call | Before that check | Bounds |
|---|---|---|---|
| `SubmitTransactions` | Anyone | Decoded, dropped if over the budget | 2,048 chains; one largest call in admission for all callers, so a flood delays replicas' transactions |
| `SubscribeChannels`, `GetChannels` | Anyone | | 2,048 chains; merged changes and no queue |
| `GetDeliveries`, `GetOutcomes` | Anyone | | A turn (**SEC-36**); 8,192 ranges and 16 MiB; one delivery |
| `GetOutcomeProof` | Anyone | | The RPC server's threads and limits |
| `SubscribeSnapshot` | Registered nodes; on a replica anyone | Fixed size | A few exports for each peer and chain, read as they are sent |
| A replica's `SubscribeBase`, `GetBatches`, `SubscribeRelayedSequencer` | Anyone | | 4 fetches of each kind; caches of 64 and 256 MiB. A turn (**SEC-38**) |
| A replica's other calls | Anyone | | A turn; 256 upstream calls, a cache of 32 MiB, one delivery each |

## What a corrupt rollup can commit

| Value | Consumers | Bound |
|---|---|---|
| Block number, input hash | Settlement | They must be those of its input |
| Block hash, state root | Light clients, its own nodes | They concern only its own state |
| Releases: consumer, asset, amount, fee | Settlement | Known chains and assets, 40,000 a report, within its balance |
| Old totals and counts of old entries | Settlement | The old escrow. False counts keep it open (KNOWN-13) |
| Drain time | Headers; other chains' sends and estimates | One entry a chain (HALT-11). The backlog counts for at most 40 minutes, and the sender's gas limit bounds the fee (KNOWN-10) |
| A channel's peer | Validators' and batchers' pools; `rollup/src/consumption.rs`; `channels` | Pools take registered consumers. Rollup nodes kept a counter for every peer in an answer, up to 2,048 new ones each time; they now keep only those that they asked for. That has no test |
| A queue's leaf count | Relayers, pools, the explorer, clients | Ranges are cut to 2,048 entries, sums saturate, and scans and samples have fixed sizes |
| Consumed counts | Relayers, pools, pruning, snapshots, outcome waits | A relayer closes a queue whose count passes its length. Pruning and exports clamp to the queue, and lose only entries to that rollup. Waits: SEC-7 |
| A message's source, destination, nonce | Deliveries | They must be its own channel's |
| Its amount, asset, fee, release index | Execution | An exact release, or the queue stops. A fee of 0 still executes, within the destination's window, and raises no price |
| Its gas limit, payload, callback gas | Execution, pools | Over the limits it reverts. Its return may not fit a delivery, which stops only the returns to that rollup. The destination keeps unconsumed returns, at the rate of its window |
| Its deadline, sender, recipient | Execution | Any value is valid |
| Its count of fee changes | Execution | Clamped to the destination's list, whose lowest costs are Ethereum's |
| A return's fields | Execution, status | Void unless they match a message of that channel; a callback or resend needs the stored key |
