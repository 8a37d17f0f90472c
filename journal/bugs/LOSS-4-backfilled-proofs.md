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

Under a current header, the prefix's proofs need nodes from the gap. [LOSS-24](LOSS-24-outage-of-only-archive.md) serves it under an older one.

## With retention

A node with `retention_ms` cannot replay old blocks, so the first fix left it out. Once all nodes of a rollup had loaded snapshots within
one retention period, the proofs of resolved messages ended early.

**Fix.** After a snapshot that skips entries, the node copies them from the chain's other nodes (`GetOlderEntries`, a new method), newest
first, in pages of 1 MiB. Its own peaks authenticate each page and its release paths. It continues after a restart.
It is unready until it has asked each peer once, and asks silent ones again for one retention period. For the loss of all nodes at
once, every snapshot also holds up to 16 MiB of the newest resolved entries.

Putting all retained entries into snapshots was rejected by calculation: at the brief's load and a week's retention they take gigabytes for each rollup,
which every upload would repeat.

**Tests.** `resolved_messages_stay_provable_after_the_loss_of_every_rollup_node` and
`a_rebuilt_node_copies_the_resolved_messages_that_its_snapshot_omits` fail without the fix.
`pages_from_a_peer_restore_the_proofs_that_a_snapshot_skipped` covers altered pages, power losses and release paths.

**Cost.** Up to 16 MiB more in each upload, and a later `/ready` after a snapshot; queries and attestations do not wait. A rebuilt node keeps
the copied entries for a whole retention period.

**Gaps that a model tester found in this fix.** A node without retention never copied, although on a pruned network its backfill fails. It now
does, and uploads resolved entries, if a storage node knows of any pruning node; a page that reaches its stored prefix joins it. And the 16 MiB were
divided equally among all queues, then halved until they fitted. Busy queues now get what the others leave. The tests are
`nodes_without_retention_keep_resolved_messages_on_a_pruned_network` and `a_busy_queue_gets_the_bytes_of_a_snapshot_that_a_quiet_one_does_not_need`;
the bugs were shown by the tester's scripts, which now pass.

## Blocks

The same tester showed that the blocks were not copied. Once all nodes had loaded snapshots, receipts within the retention existed nowhere, and a lookup by
transaction hash answered 4444.

**Fix.** A node copies them too, newest first, in pages of 8 MiB (`GetOlderBlocks`), until it reaches its retention or the blocks that it has kept.
Headers alone cannot authenticate a page: they hash neither revert data, nor a return's fields, nor a block's commitment. So a block counts once a threshold of
verifiers serve equal bytes, which is the trust of a commitment. The hashes are checked as well. Each page gets its own segment, and pruning no longer
stops at the first segment that is too young. Otherwise the copy would stay for a second retention period, and double the disk space.

**Tests.** `blocks_within_the_retention_survive_a_rebuild_of_each_node_in_turn` replaces the test that was expected to fail.
`a_block_is_copied_only_once_a_threshold_of_verifiers_serve_it` and `copied_blocks_are_checked_join_the_earlier_ones_and_expire_by_their_own_age` cover a lying verifier,
power losses and pruning. On a pruned devnet with 40 MB of blocks, five nodes were rebuilt in turn under load. Each was ready in 1.5 to 2.3 s, and all 476 sampled answers equalled the original receipts.

A model tester noted, from reading, that one failed request to each peer ended a copy and made the node ready. A peer that has answered now gets five attempts for each page.
`one_lost_answer_of_each_peer_does_not_make_a_copying_node_ready` fails without that.

The tests of a node that lacks blocks relied on the bug for their setup. Those of the RPC server now drop the verifiers' pages, and those of the command line have a retention of 1 s. Their assertions are unchanged.

**Cost.** `/ready` waits for the copy, in which every verifier sends the whole retained history: about 24 GiB for each hour of retention on a verifier of all 40 rollups. That size was
not measured. Queries and attestations do not wait.

## The loss of most nodes together

A node copies no block that fewer than a threshold of the other verifiers hold. Snapshots cannot hold the history either: at 60 messages a second of about 150 bytes, two weeks exceed their
limit of 8 GiB, and the blocks are over ten times that. A node [replays it from an older snapshot](LOSS-4-replay-from-older-snapshots.md).
