# LOSS-4: old proofs were lost after snapshots

Found by a model tester of 8b6a3d3 (RPC and recovery). Once each node of a rollup had loaded a snapshot, after a rebuild or a long outage, all reported
`earliestBlock: 1` and none could prove an old payment.

**Cause.** A snapshot has only unconsumed outbox entries. Its import deleted a queue's older entries, and the backfill stored only receipts.

**Fix.** The backfill already executes the skipped blocks, so it now stores their outbox entries, range nodes and release nodes too, before it
lowers `earliestBlock`. An import keeps the entries from index 0 as a prefix, which the backfill extends until it meets the retained ones. So
an outage still needs no replay from the genesis. A backfill runs whenever a queue lacks its start, which is also the state that the bug left.

**Test.** `a_rebuilt_node_proves_a_consumed_message_after_its_backfill` and `a_backfill_restores_every_proof_under_random_snapshots_restarts_and_pruning`.
The tester's cases `rpc/proofs-lost-after-rebuild.mjs`, `recovery/rebuilt-node-answers.mjs` and `leads/outages-delete-old-proofs.mjs --short` pass.

**Cost.** One more metadata row for each queue; existing rows keep their format. A node that the bug has affected replays its chain once, in the background.

Serving the prefix before the gap is filled was considered and is impossible: its proofs need nodes from the gap.

Not covered: a node with `retention_ms` does not backfill. If all nodes of such a rollup load snapshots within one retention period, the
proofs of messages that were consumed before those snapshots end early.
