# SEC-36: one peer's requests took a node's shared threads

Found by a model, in the search of `search-peer-methods.md`.

**Symptom.** In simulation, 2,000 reads of batches or requests for deliveries from one unregistered peer made another peer's request time out.

**Cause.** Only validators gave each peer a turn. Storage nodes and rollup nodes had one queue for their threads, which takes 4,096 requests of a peer.

**Fix.** The validators' mechanism is now `PeerPermits` in `crates/network`. It also covers `GetBatches`, `GetStoredSnapshotChunk`, `GetDeliveries`
and `GetOutcomes`. One peer can still use all threads, but no more than that many of its requests precede another's.

A call could also be sent as a notification, whose response was built and discarded, so that neither the caller's link nor the limit on unread responses
applied. On a devnet, 48 kB of such `GetBlocks` took about 2 s of a validator's CPU. Such a request is now dropped before it is decoded.

**Tests.** `a_call_that_is_sent_as_a_notification_is_not_handled`, `one_peers_backlog_of_reads_does_not_delay_another` and `one_peers_backlog_of_delivery_requests_does_not_delay_another`. All fail with
the fix disabled. The delay was not measured on real processes.

**Cost.** None for one peer. Unregistered peers share one turn, so one with many keys still delays the others among them.
