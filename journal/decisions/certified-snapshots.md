# Snapshots in chunks that are verified alone

[The floor's entry](retention-floor.md) has the rules that certify a snapshot. This one is about its format, its transfer and its storage.

## Problem

| At `639ee01` | How we knew |
|---|---|
| A snapshot could only be verified whole. So it had a limit of 8 GiB, about 100 million changed keys, beyond which pruning stopped | With every recipient a new wallet, the busiest rollup of the reference load reaches that in 1.9 hours, by extrapolation from 9 million transactions |
| Storage nodes could not verify it. They kept one copy from each verifier and up to 48 older ones, behind size limits, offers and announced retentions | 290 bytes a key on a storage node with a retention of 60 s, against 41 for one copy |
| A verifier kept its changes in memory, and uploaded everything after a restart | [incremental-snapshots.md](incremental-snapshots.md) |
| Since the state moved to shards, each export read the whole state and hashed the allocation | [state-in-nodes.md](state-in-nodes.md). It was the suspect of [KNOWN-19](../bugs/KNOWN-19-cold-state.md) |
| No commitment fixes where a queue starts, so a node loaded the snapshots of a threshold of verifiers and merged them | [LOSS-41](../bugs/LOSS-41-replay-omits-entries.md) |

Two reviews by a model had proposed chunks that are subtrees, and then corrected that. Whole uploads would take 81 minutes for a billion keys. A week of hourly
copies would be 6.6 TB, against 0.43 as deltas. Users can aim keys at one prefix, queues are unbounded too, and verifiers could choose different proofs of a queue's start.
A prototype merged and rehashed deltas for 500 million keys in 89 core-seconds, without an executor.

## Decisions

The alternatives were rejected by reasoning, and none was built.

| Question | Chosen | Rejected |
|---|---|---|
| Who starts a transfer | The node that needs the part. One request serves a storage node's update, its repair and a rollup node's download | Uploads. They need offers and quotas, and a liar gets to write before anything is verified |
| How a chunk is verified | The manifest lists the subtrees' hashes, 33 bytes each, and folds to the state root | A path in each chunk. The requester then learns the division one chunk at a time, and cannot ask for several |
| Who makes the division canonical | The storage node, which sees every entry. A verifier offers its shards | The verifier. Its runs do not tell an insertion from an update, so it would have to read the state to count |
| Where a verifier finds its changes | The state store's log, moved into sorted files before it is trimmed. A commit writes and syncs nothing more | fjall, at 93 bytes a key and with compactions beside execution. A second log, with a second sync. A mark in each entry, which needs a scan. Comparing bucket hashes: uniform updates touch every bucket |
| What an export pins | Shard files and runs | The trie's version, which would keep up to a whole cache of nodes that later blocks have evicted |
| How a storage node keeps several snapshots | Files named by the subtree's hash, each whole or the changes to another. New changes absorb older ones below three times their size | One file for each snapshot, where one live chunk pins the rest. A chain of one delta for each interval: either thousands of files for a read, or a whole copy for each retained snapshot of a state that hardly changes |
| Code | By hash, as the entries name it, in the key-value store | Inside the state chunk, which could then have 3 GB |
| A queue's chunk | Entries, and the proof nodes to their left, which never change. Only the nodes to the right are fetched for each snapshot | Whole proofs. With 40 destinations the releases' proof is about as large as the entries, so a stuck queue would be stored again in each snapshot |
| Where a queue starts | At the consumer's snapshot of the same height, or else at the previous start | At the consumer's last certified snapshot. See below |
| What an empty verifier loads | A peer's last checkpoint if there is one, and otherwise a stored snapshot | Only certified ones. It would replay up to an interval, and a network before version 4 has none |
| Resuming on a rollup node | A directory of unsynced chunks, with their block. A later source sends the changes since | Committing a partial state. It needs no second copy, but works only for the same block, which a running peer no longer has |

## Wrong guesses

- **"The queues' starts are a function of certified data."** We first took them from the consumer's last certificate, which is always available. But no chain has one at the
  activation, so the first snapshots would start at 0, where a pruned network has nothing. They would also hold a whole interval of messages.
- **"A message stays until all returns are consumed."** A busy channel always has a return in flight, so its start would never move. The start is now the nonce in the first unconsumed return.
- **"A pull needs no defence, because it verifies everything."** A faulty verifier can answer before the correct ones have stored the block, and offer two million valid chunks of one key. A storage node now waits up to
  4 s for a threshold of verifiers, and takes the coarsest division. It gives up after a minute if fewer have the block, because a lone source can also send each part just in time.
- **"A snapshot with a corrupt file is dropped and copied again."** If each member had lost another file, none would serve the rest. A damaged snapshot now stays, and only stops counting as held.
- **"Members pull the newest height."** If a pull outlasts the interval, they skip different heights and never sign the same one. They now take multiples of a power of two intervals that covers their pulls.
- **"A rebuilt member copies oldest first, so that each takes only its changes."** On separate machines with a retention of 60 s, it took 143 s for 1.2 GB, where its rate allows 48. Fifty copies were of snapshots that had left
  the table meanwhile. Changes work in both directions, so it now starts with the one that stays longest, and reads the table again after each. That has no figure yet.
- The benchmark hung twice, waiting for a batch to be pruned. A storage node never deletes its newest segment, and pinned batches are copied there.

## Results

`cargo bench -p interlane-snapshot`, with 1 GiB for states and values of 8 bytes. Validators, one storage node and the rebuilt verifier are the real services in one process.
The blocks are synthetic, and each changes one key range, so this says nothing about the speed of execution. The step `grow` ran once, on 20 cores with a load average of 120 to 250 from other work.

| Keys, millions | Changed | Export, s | Certified after, s | Sent, B/changed key | Stored, B/key | Pruned up to height |
|---|---|---|---|---|---|---|
| 30 | 30 | 0.07 | 55 | 41.00 | 41.0 | 3,072 |
| 60 | 30 | 0.11 | 82 | 41.00 | 61.5 | 6,400 |
| 90 | 30 | 0.15 | 120 | 41.00 | 68.3 | 11,264 |
| 120 | 30 | 0.33 | 159 | 41.00 | 41.0 | 16,640 |
| 120 | 1.2 | 0.27 | 83 | 41.00 | 41.4 | 19,456 |

A key and its value have 40 bytes, and sorting could save about 3. The rate limit alone takes 49 s for 30 million keys. The rest of that column is mostly reading and hashing the whole state on starved cores,
because uniform changes touch every chunk. The second and third rows were measured before the previous snapshot was deleted.

| `rebuild`, three runs on 12 reserved cores and a shared disk | 1 | 2 | 3 | Limit, counted |
|---|---|---|---|---|
| Ready, s | 40.9 | 32.7 | 30.1 | 6: 4.9 GB written twice at 1.6 GB/s. 40 on a link of 1 Gbit/s |
| Its first commitment is final, s | 42.0 | 33.0 | 30.3 | |
| CPU of the whole process, s: user, kernel | 117, 150 | 113, 137 | 104, 128 | |
| Its peak memory, GiB | 1.4 | 1.3 | 1.3 | |

All but 0.6 s is the download and load. We stopped there, because a real link is slower than that. The kernel's share was not examined, and neither was the cost of the download's second copy.

## Limits

- **A storage node reads and hashes every changed chunk whole**, so each snapshot of a busy chain costs time in proportion to its state. Stored bucket hashes would help only below about one change in a hundred keys.
- **A load holds the unresolved messages in memory**, because the history imports them in one batch. Their transfer and their storage are chunked.
- **A peer's last checkpoint usually has that one source.** Only snapshots at snapshot heights, and those of idle chains, come from several.
- **A verifier that has lost its capture of a height**, by a restart, serves the next one. Its changes are not lost.
- **The cost of the change files under load** was not measured apart, and `growing-state.toml` was not run again for this entry.
