# LOSS-4: the loss of most nodes of a rollup took its retained history

Found by a model tester, as the rest of [LOSS-4](LOSS-4-backfilled-proofs.md).

**How it showed.** On a pruned network, all nodes of a rollup, or two of its three verifiers, lost their disks together. The rebuilt nodes lacked the blocks
within the retention, and the resolved messages beyond the 16 MiB of a snapshot.

**Cause.** The batches of the retention were kept, but no state from which to execute them: each upload deleted its verifier's previous snapshot.

**Fix.** Validators and storage nodes keep their inputs for a margin beyond the retention. Storage nodes keep each verifier's first snapshot of every half margin.
A rollup node that still lacks history after the copy from its peers finds the base block at the start of its retention. It checks the newest snapshot before that
as any other, and replays from it with the code of the backfill. A young rollup starts at its genesis. The snapshot's queues supply the messages
that were queued earlier and resolved later. A node without retention starts at the oldest snapshot.

Two simpler or tighter designs were rejected by reasoning:

- Letting a kept snapshot hold back pruning. A false, lost or missing snapshot could then stop it. The margin is a constant, so pruning depends on nothing new.
- Lowering `GetRebuildHeight`, which would also have held back validators of `8b6a3d3`. A rebuilt storage node would then read a whole retention of base blocks before it is ready.

Readiness does not wait for the replay, because rebuilding further rollup nodes removes none of its sources. An import stores one new row, so that the replay is tried again after a restart, and only until it has finished. No existing format changes. `ListOlderSnapshots` is a new method, and a member
that does not know it counts as silent.

A first version had no such row, and read the chain's last input from the checkpoint at the start of the retention. A past checkpoint holds only the chains that changed at its height, so the
node usually fell back to the oldest snapshot, and restored nothing for an idle rollup. The log of a run on real processes showed it.

**Tests.** `retained_history.rs` covers the loss of all nodes and of two verifiers, nodes without retention, an idle rollup and 17 MiB of messages. The last replaces the expected failure, which withheld
all batches to imitate pruning; the network now really prunes them before the messages are resolved.
`a_replay_from_an_older_snapshot_restores_every_later_proof_after_random_interruptions` covers the history's rows, and
`keeps_a_bounded_number_of_older_snapshots_with_the_batches_after_them` the storage node and a verifier that claims false heights. Both failed with each of three and four parts of their logic disabled.

On real processes with a retention of 60 s, all operators and verifiers were wiped after 185 s of payments. Without the fix, none of the four nodes had any of the 40 receipts of the last 20 s of payments. With it, all four
returned every original receipt of that period, 22 in that run on a loaded machine.

The tests of the copy from peers now withhold the batches, so that the replay cannot pass them. One storage test has a retention of 10 s instead of 20 s, which keeps its batches for the same time.

**Cost.** Validators and storage nodes keep inputs twice as long up to a retention of one hour, and 1.25 times as long from four hours. At the reference load's 35 GiB an hour that is 35 GiB more
for a retention of one to four hours, and about 1.4 TiB more for a week. Storage nodes also hold up to 5, or from four hours up to 11, more snapshots of each verifier, which share unchanged chunks.
These figures are calculated, not measured. If the oldest block that a node has copied is still within the retention 2 s later, as on a quiet rollup, it replays once although
nothing may be missing. A replay holds a second state of its chain, and what it restores can stay for one more retention period.

## Still open

A rebuilt validator or storage node copies only what the newest snapshots need. Once all of them have been rebuilt within one retention period, a replay can start only at a snapshot from after the
first of those rebuilds. `a_rebuilt_member_copies_the_older_snapshots` is expected to fail.

One attempt was built and run in simulation, and not kept. In about 50 lines, repair skipped no block within the retention and its margin, and the node copied the older snapshots that f+1 members list before it was ready.
The other storage tests passed, but that one still failed. By reading, the copy of the newest snapshot had already taken the older one's interval. The attempt also keeps a rebuilt node unready for a whole retention of batches,
about 7 TiB for a week of the reference load, and oldest first. A safe version needs a second repair in the background. By reading, a rebuilt validator already starts at the oldest snapshot that f+1 peers hold.

Nothing from before the upgrade has an older snapshot. Pruning overtakes the replay of a rollup that has averaged more than 5,000 receipts a second.

[LOSS-39](LOSS-39-snapshot-spacing.md), [LOSS-40](LOSS-40-former-verifiers-snapshots.md) and [LOSS-41](LOSS-41-replay-omits-entries.md) were three more gaps.

## Tests that depended on timing

- `missing_history_gives_right_answers_or_names_the_cause` failed once because the source's latest block had no transaction, on a node that had kept its disk too. What had ordered that block is not known.
  The test now adds a transfer and rebuilds the verifier again, which a run with a deliberately empty block confirmed.
- `a_pruned_transaction_never_has_an_empty_list_of_messages` timed out once. Its 360 s included sending 48 MB, and a cached search keeps answering for up to about 70 s after the pruning.
  The timeout now starts after the large transactions.
- `rollups_rebuild_from_the_snapshots_of_every_release` took an earliest block above 1 as the sign of a snapshot, which a replay can remove. It now reads the nodes' logs.

## Closed by the retention floor

A rebuilt validator or storage node copied only what a rebuild of the newest state needed, because nothing told it what the others had promised to keep. The [floor](../decisions/retention-floor.md) is that promise,
and a node is unready without any snapshot, input or batch above it. The simulator's seeds from 40,000,000 rebuild every validator and all rollup nodes in each order, and compare the restored blocks with the audit's.
