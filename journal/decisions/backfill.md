# One backfill restores what a snapshot skips

**Problem.** A rollup node that loaded a snapshot had four ways to regain its history: a replay from the genesis or from a saved copy of its old state, a copy of blocks that a threshold
of verifiers had to send in full, a copy of outbox entries, and a replay from the verifiers' older snapshots. Each decided by itself whether it applied, from settings and from what peers said that they
prune. Readiness waited for the copies, because on a pruned network nothing else kept a rolling rebuild from losing the history. The replay slept 200 µs for each receipt, so it made 5,000 a second
while the busiest rollup makes 15,000, and pruning overtook it. LOSS-4, LOSS-39 and LOSS-41 remained after 26 follow-up fixes.

**Decision.** With [one floor](retention-floor.md), a replay is always possible above it, so the copy is only an optimization there, and readiness waits for neither.

1. An import stores a marker with the snapshot. Only that marker says whether a backfill is pending. LOSS-41 came from inferring it from the age of the oldest block.
2. The node copies blocks and entries downwards from any one peer, until every peer has nothing more.
3. Unless a threshold of verifiers, so also a correct one, say that their own history is complete for the caller's retention and have nothing more, it also replays. The start is the newest certified snapshot
   before its retention, else the genesis, else the chain's origin.

## What one peer can prove

A block's hash covered only each receipt's hash, result, gas and logs.

| Option for senders, revert data, messages and returns | Verdict |
|---|---|
| Recover each sender, and derive messages from their ids | A recovery costs more than the rest of a copy together, and revert data stays unproved |
| Add the fields to each receipt's leaf | Changes the receipt proof, so every released light client would break |
| A new header field | Changes the header's encoding, with the same effect |
| **One more leaf at the end of the receipts' tree** | Chosen. Proofs carry their leaf count, so old clients verify them unchanged. A reader needs no version: the root matches with the leaf or without it |

The leaf makes the text of an EVM halt part of the rules. That text came from the library, and for precompiles from their backend, so it is now a table of our own. Which of two simultaneous causes of a halt
the library reports is now consensus too, and a change of it would need a new rules version.

We had assumed that this one leaf made a page self-verifying. It does not: RPC shows each block's `stateRoot`, which belongs to its commitment, and no block hash can cover that, because execution never waits for the trie.

| Option for commitments | Verdict |
|---|---|
| Drop them | A rebuilt node would answer `stateRoot` zero where its peers give a root |
| A hash chain of commitments in each chain's record | Self-verifying, but it changes the record that light clients decode, and the stored headers |
| Read them from the base layer | A feed checks 1,000 to 2,500 blocks a second for each chain, which is under 3 times real time for 40 chains, and it ends at the floor |
| **A threshold of verifiers confirm 41 bytes for each block; validators prove the rest** | Chosen. The validators' proofs are needed only when too few verifiers have the history |

The same confirmation carries a hash of the details for blocks from before version 4. We had planned to serve those by replay alone. That would have lost something that 639ee01 could do: a node without
retention, on a network whose validators prune, could copy them from its verifiers, and no replay reaches them.

Blocks now come from one untrusted peer, so a record's claimed size is bounded by its verified header before it is decompressed, and the record is encoded again before it is stored.

## What was deleted, and what stayed

- The copy of the replaced state as a replay's start. It cost a whole state's write at each import, and a peer's copy is faster than that replay.
- The 16 MiB of resolved messages in each stored snapshot, the ranking and merging of sources, and the pause of the replay.
- The ranges of entries below a gap stayed, although the design review listed them for deletion. A replay builds such a range, and they are all that the only node without retention has after a long outage (LOSS-24).
- A reader of the old snapshots stayed, for networks whose floor has not moved yet. Converting them on the storage nodes was rejected, because they are differences from the genesis allocation, which those nodes lack.

## Measurements

On 12 cores of a shared machine, without link-time optimization. `growing-state.toml` ran for 35 s at 19,800 tx/s, which left about 690,000 transactions on three rollups. The network was then idle, with
`rollup.max_replay_ms = 100`. The times are from the nodes' logs. 639ee01 was not timed; its replay's pause alone limits it to 5,000 a second.

| Rebuild | Snapshots loaded after | History restored in | Transactions a second |
|---|---|---|---|
| One verifier, by a copy; three runs | 1.0, 0.5 and 0.4 s | 2.7, 2.1 and 2.4 s | 255,000 to 330,000 |
| Every rollup node, by a replay from the genesis; one run | 0.4 s | 11.2 s, after the pause of 2 s | 62,000 |

A week of the reference load therefore takes about 18 hours to copy, and 3.4 days to replay, by extrapolation. The replay is twice as fast as the floor on an idle node. It was not measured under load, where the floor could overtake it;
it then starts again at the new origin.

The black-box check passed each of the six orders of rebuilds once, with a floor, a frozen rollup and two lying sources. The recorded pruned network of 639ee01 showed one fault of the first version in its logs, although its
tests passed: a validator's "not found" for pruned inputs counted as a temporary error, so a finished replay was repeated for ever.

## Costs

- Below the floor, history survives only on nodes with a longer retention and in the archive. Such a node is unready during its copy: see below.
- With one of three verifiers down, a rebuilt verifier cannot get a threshold's confirmation, and replays its retention although its copy is complete. That costs only CPU.
- The inputs that a chain pins below the floor have no commitments between them, so a replay holds their blocks in memory together. That is up to one snapshot interval of blocks, and only after all of a rollup's nodes were down for longer than the retention.

## A mistake: readiness never waited

The first version told operators to watch a metric before they rebuilt the next node, and its tests waited for that metric too. With `/ready` alone, as 639ee01 had documented, a rolling rebuild of nodes that keep more
than the network's retention could destroy the last copy. Comparing each deleted test with its successor showed that.

| Option | Verdict |
|---|---|
| Every rebuilt node waits for its copy | A week takes 18 hours, although above the floor nothing is at risk |
| Wait only in the process that loaded the snapshot | Tried. The replay from the floor ended the stored marker while the copy went on, so a restart made the node ready. A model's review found that. The marker now outlasts such a copy |
| Ask the validators what they have pruned | On an upgraded network the storage nodes may have pruned alone |
| **Wait for the copy if the floor is within the node's retention, or if an upgraded network has no floor yet** | Chosen. The node serves requests meanwhile. It stops waiting once an attempt fails that began 15 s after the last copied block |

## Successors of the deleted tests

| Loss that a test of 639ee01 covered | Successor |
|---|---|
| Rebuilds in turn, waiting only for readiness; one lost answer; briefly silent verifiers | `history_below_the_floor_survives_rebuilds_in_turn_that_wait_only_for_readiness`, `history_of_an_earlier_release_survives_…`, `a_node_serves_but_is_unready_while_briefly_silent_peers_…`, and above the floor `the_retained_history_survives_rebuilds_in_turn_that_wait_for_no_backfill` |
| The only storage node with an older snapshot is silent (LOSS-38) | `a_replay_waits_for_the_only_storage_node_with_its_snapshot`, and `…_with_older_snapshots` for the old format |
| Only one storage node has the snapshots of former verifiers, and another lists its own (LOSS-40) | `a_replay_uses_the_snapshot_of_former_verifiers_that_only_one_storage_node_has`, and `a_replay_uses_the_snapshots_of_former_verifiers_and_none_…` for the old format |
| A storage node withholds chunks | `a_storage_node_that_withholds_every_part_does_not_hold_up_a_replay`, within 8 s instead of 18, and the test of the same name as before for the old format. That one counts requests until the blocks are restored, because a node without a retention rightly asks again later |
| A former verifier's snapshot is never deleted | `members_delete_the_snapshot_of_former_verifiers`. It failed once, because a member that has served a snapshot keeps it for 30 s. It now lets that time pass first |
| A node without retention keeps resolved messages although all rollup nodes are wiped | Above the floor, `nodes_without_retention_restore_the_history_above_the_floor`. Below it, the old snapshots held 16 MiB of them by chance of size; the archive now holds all |

The first version also made nodes that were rebuilt together wait 15 s for each other. Seven upgrade tests then failed, because they had used the devnet's network file before the devnet was ready. Both are fixed.
