# SEC-36: one peer's requests took a node's shared threads

Found by a model, in the search of `search-peer-methods.md`.

**Symptom.** In simulation, 2,000 reads of batches or requests for deliveries from one unregistered peer made another peer's request time out.

**Cause.** Only validators gave each peer a turn. Storage nodes and rollup nodes had one queue for their threads, which takes 4,096 requests of a peer.

**Fix.** The validators' mechanism is now `PeerPermits` in `crates/network`. It also covers `GetBatches`, `GetStoredSnapshotChunk`, `GetDeliveries`
and `GetOutcomes`. One peer can still use all threads, but no more than that many of its requests precede another's.

**Tests.** `one_peers_backlog_of_reads_does_not_delay_another` and `one_peers_backlog_of_delivery_requests_does_not_delay_another`. Both fail with
the fix disabled. The delay was not measured on real processes.

**Cost.** None for one peer. Unregistered peers share one turn, so one with many keys still delays the others among them.
