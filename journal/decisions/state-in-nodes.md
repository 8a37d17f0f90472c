# A node's states on the state store

[The state store](state-shards.md) holds keys and values. This entry is about the rest of a node: genesis, code, snapshots, migration, reads and memory.

## Problem

At `639ee01` a node kept the keys that differ from the genesis in fjall, rebuilt the whole trie from them and the allocation file at each start, and evicted
to a scratch file. `growing-state.toml` at 20,000 tx/s on 8 vCPUs showed what that costs (one run each):

| Measure | Result |
|---|---|
| A verifier's restart under load, after 1.1, 4.5 and 8.1 million transactions | 6.8, 14.2 and 25.2 s. That is 2.6 s a million, or two hours after a day at 30,000 tx/s |
| The same with a retention of 60 s, after 2.6 million | 9.9 s, so the state dominated it and not the history |
| Disk for each key | 93 bytes in fjall, and 44 more in the scratch file |
| 256 MiB for states, the scratch file evicted from the page cache every 250 ms | 5,500 of 15,000 tx/s were finalized, with a p99 of 15 s. Each miss was read alone |

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The genesis | Written into the store once, at the first start. A restart only compares the hash of the allocation file, and does not wait for that. Without the check, a model's review had a ready verifier that could upload no snapshot | A layer under the changes: each miss would read two places, and each start would hash it |
| Head and channels | Records of the store, in the same log record as the keys. Only changed channels are written | fjall: two stores have no common commit, so one would need a redo log |
| Code | fjall, read on demand through a cache of a sixteenth of the budget. New code waits in memory for the next checkpoint, and is ingested as a table | fjall's journal: a start replays it into memory, which was part of KNOWN-8. Writing only finalized code: a client can hold a state that was rolled back, so its code needs an owner. The price is that such code stays on disk |
| Snapshot format | Unchanged: the entries that differ from the genesis. An export merges the stored state with the allocation's sorted entries | The whole state is valid in that format too, but a verifier of `lanvale.toml` would upload 24 million more keys, and nodes compare snapshots by size. A second copy of the genesis on disk doubles the state |
| The start of a backfill | A copy, made before the history jumps to the snapshot | Renaming the replaced state is free. But the history must jump first, and a crash in between would lose the start, whose inputs may be pruned |
| A replay of older blocks | Its own state in the store, committed every 128 blocks and deleted afterwards | In memory, it grows with the history that it replays |
| Damage in `state/` | Only that directory is set aside | Setting `store/` and `history/` aside with it, as before, gives up a history that no peer may have |

An export now reads the whole state and hashes the allocation, where it read only the changed keys. That is the cost of keeping the format, and snapshots as shards and deltas would remove it.

## Migration

Each chain streams its rows, merged with the genesis, into new files. The root is compared with the history's, and then one commit names the state. The keyspace goes
when all its chains have one. Tests kill the program at every write and sync of a first start on `639ee01`'s files, and fill the disk at every third.

Three ways to free the old rows were read in fjall's source:

| Way | Result |
|---|---|
| Tombstones | They need space, and nothing writes to the keyspace afterwards to start a compaction |
| `clear` | A keyspace without tables never counts as flushed, so it would keep every later journal |
| `delete_keyspace` | Chosen. It deletes the file `current` first, which our own check takes for damage after a kill, so a mark outside the keyspace precedes it. It also reuses the highest id, so the code's keyspace is created first |

## Reads

A serial read takes about 100 µs, so a chain would make 10,000 a second. Execution already predicted the balances of its next 64 items, and the store reads those together.
Only execution finds contract storage.

| Option | Result |
|---|---|
| Execute the block with misses as zero, and repeat until there is none | Not built. One cold key makes the whole block run twice, and a wrong path can cost its declared gas each time |
| Speculate on every block | Not built. A state in memory would pay for nothing |
| After four serial reads, run only the next contract calls speculatively, and repeat those that missed | Chosen. A round ends once it has used 500,000 gas for each key that it has found |

In the test of 300 calls with two dependent reads each, it leaves at most 10 of 600 reads serial.

## Memory

[KNOWN-8](../bugs/KNOWN-8-memory.md) had three parts, and running its tests on the new store found two more causes.

| Cause | Change |
|---|---|
| The trie's arena never shrank | The store returns its overflow |
| A chain evicted only while it hashed blocks. An operator that went idle after a stall kept 85 MiB against a limit of 16 | Each checkpoint replaces an idle chain's state by an evicted one |
| fjall's cache took 4 MiB for each core, and the start's scan filled it. A restart with 48 MiB of code grew by 42 MiB | 16 MiB. The larger size dated from before its filters were partitioned |
| Nodes kept sending an eighth of their capacity during a stall | They stop at a bound of uncommitted work |
| A catch-up finalizes faster than checkpoints came | A checkpoint starts early, and execution waits at a million unstored keys |

Pausing execution during a stall would bound it against any sender. It was not built: verifiers that pause at different blocks attest to different ones, and then never commit.

## Measurements

All are single runs on 32 cores and one virtual disk that other work kept saturated, with 13 to 20 cores in other processes. None is from an idle machine.

| Measure | Result |
|---|---|
| Migration of a verifier of `639ee01` with 3 million keys of genesis, after 550,000 transactions | 0.8 s. Its `store/` fell from 168 to 38 MiB, beside 138 in `state/` |
| From the start of that process to its opened states, afterwards | 0.5 s |
| `growing-state.toml` at 9,000 tx/s for 90 s, 1.5 million wallets, 32 MiB for states, with the page cache ([the review's run](review-of-state.md)) | All served, audit clean. A verifier caught up 2.1 and 3.5 s after a restart |
| `lanvale.toml` before and after, with equal CPU in the unchanged roles | 16.02 and 16.32 cores, and a p99 of 1,198 and 1,251 ms |
| An earlier pair, with a build running beside the second run only | 10.02 and 12.14 cores, and 639 and 735 ms. The unchanged sequencers took 15% more too |

### Where the time goes with the default memory

`growing-state.toml --time-scale 0.18 --skip-audit` ran 3.3 million transactions at 30,000 tx/s, beside 9 cores of other work. Every check but the skipped audit passed.
A cross-rollup payment took 589 ms at the median and 764 at the p99, against a limit of 500 for its two finality waits. The nodes computed on 11.7 cores.

| Stage, for each of the two chains | Mean, ms | p99 at most | Spent on |
|---|---|---|---|
| Admission | 4.6 | 20 | Signatures |
| Batch | 46.6 | 75 | Waiting for the next base block |
| Certificate and slot | 18.3 | 45 | Disk syncs and messages |
| Execution, with its queue | 10.1 | 50 | Computing |
| Hashing and attestation | 4.8 | 50 | Computing |
| Inclusion | 43.0 | 150 | Waiting for a base block |
| Finality | 200.2 | 300 | Waiting for four base blocks |

| Fault | Caught up after, s |
|---|---|
| A verifier's restart, after 0.4 and 2.3 million transactions | 4.5 and 1.3. The other work was heavier during the first |
| A validator's restart | 0.6 |
| An empty verifier | 4.2 |

### Where the time goes without the page cache

`growing-state.toml --rate-scale 0.5 --time-scale 0.25`, with 256 MiB for states and no page cache, **failed** beside a full test run. It kept up for 28 s, through the start of
a verifier's restart, then fell behind and finalized 8,638 of 15,000 tx/s. Its audit was clean.

| Stage | Mean, ms | p99 at most | Mean in `lanvale.toml`, in memory |
|---|---|---|---|
| Admission | 13 | 150 | 5 |
| Batch, certificate and slot | 205 | 10,000 | 64 |
| Execution, with its queue | 2,455 | 60,000 | 7 |
| Hashing and attestation | 146 | 1,000 | 3 |
| Inclusion, which waits for the second verifier | 1,485 | 60,000 | 40 |
| Finality | 204 | 300 | 200 |

The limit is two finality waits, 500 ms. The first seconds had a median of 630 ms. The nodes computed on 11.8 cores, and otherwise waited in execution.
They read 29 GiB in 210 s, which is about 18,000 reads a second, so the disk's throughput was not the limit. Its latency under the other work, or reads that are still serial, remain as causes. We did not separate them.

A harsher run with 3 million wallets finalized 7,000 tx/s. There the disk made 57,000 reads a second at a queue of 150, and a verifier needed two reads for each transaction.
Four nodes execute each transaction and share this one disk, so 15,000 tx/s on cold keys would need all of its 119,000 reads.

What to try next:

- Count serial reads apart from prefetched ones. A trace of a starved node had as many of each, but it counted the first read of every prefetch as serial.
- Prefetch when a batch is announced. A chain now waits for the disk up to four times in each block, and reads nothing while it executes.
- A lagging node hashes a block long after executing it, when its buckets have left the cache, so it reads them twice just when it is behind.
- Give buckets more of a small budget. They hold a key in 42 bytes, and trie nodes in 110.

In that run the states of one node reached 767 MiB against the limit of 256, and a verifier was behind for minutes.

`f26_slow_commitments_cause_no_repeated_submission` failed once on an intermediate version of this work, and its output was not kept. It runs in virtual
time with a fixed seed. On the final code, 12 runs pass with debug logs of equal length, so we attribute the failure to that version's code, without knowing the line.

## Waiting at the memory limit

A node that is behind finalizes faster than it writes checkpoints. Execution waited only at a million unstored keys, whose paths take over a gigabyte and cannot be evicted. It now also waits for a checkpoint once the
states use 95% of the limit, and for hashing while a finalized commitment is unchecked. Neither applies below 4,096 keys or one for each 64 KiB of the limit.

The load of `growing-state.toml` at 7,500 tx/s, with a limit of 128 MiB, on 12 cores of a shared machine. A verifier was paused for 20 s, and every verifier's syncs took 100 ms longer while it caught up. One run each, sampled every second:

| Variant | Its states, MiB | Its resident memory, MiB | Others' worst p99 in 2 s, ms |
|---|---|---|---|
| No wait (`b91e7d29`) | 228 | 717 | 597 |
| Wait when the trie's nodes have 85% of their share | 117 | 362 | **2,524** |
| **Wait at 95% of the whole limit, and only if most unstored keys are final** | 133 | 448 | 609 |

The second row was our first design. Its healthy verifiers waited for their slow disks with a fifth of the limit unused. Without the slow syncs, the old code's samples stayed at 127 MiB: being behind is not enough.

The same run of the final variant went on with a stall of finality for 12 s, and 45,000 tx/s for 6 s. Ranges over the three verifiers, in MiB:

| Moment | States | Resident |
|---|---|---|
| Steady, before the faults | 90 to 102 | 240 to 300 |
| The end of the stall | 448 to 463 | 842 to 952 |
| 5 s later | 96 to 102 | 484 to 650 |
| 25 s later | 87 to 98 | 347 to 565 |
| The overload | Up to 208 | Up to 954 |
| 55 s after its backlog had drained | 99 to 106 | 433 to 714 |

The states return to their limit within seconds. Resident memory does not return to its first value, but to within the [stated budget](../../docs/reference/storage.md#memory-budget) of the limit and 500 MiB of caches, or, on one
verifier, 86 MiB above it. [It ends about a minute after the overload](final-measurements.md#memory-after-an-overload). Blocks that are not final exceed the limit by design, because only finality can store them.

### The cost at the reference load

`lanvale.toml --rate-scale 0.6` for 20 s, unaudited, in three alternating pairs with new seeds, with the default build. It ran on 12 cores of a shared machine, so the full rate did not fit. The new version is `acbf973f` with this wait.

| Measure | `639ee01` | New | Change of the median |
|---|---|---|---|
| Cross-rollup p99, ms | 810, 855, 693 | 623, 629, 668 | -22% |
| Cores | 9.07, 8.25, 8.39 | 7.42, 7.55, 8.34 | -10% |
| Peak memory, GiB | 12.1, 12.0, 11.9 | 12.9, 12.7, 12.8 | +7% |

### The growing state again

On 32 idle Zen 3 vCPUs, one run each. "Cold" is `--rate-scale 0.5` with 256 MiB for states and no page cache.

| Run | Result |
|---|---|
| Cold, 120 s with all four faults, unaudited, with the first variant of the wait | Passed every other check: 14,998 tx/s, a p99 of 635 ms, 7.0 cores, and at most 203 MiB |
| Cold, the full 600 s, audited, **at the same time and on the same disk** as the next row | **Failed.** Its p99 passed 1 s after about 80 s, and it finalized 10,042 tx/s. The audit was clean. The states stayed below 256 MiB, although a verifier was behind for 234 s |
| The defaults, the full 600 s | **Failed.** It was minutes behind at the end, and was stopped |

Running both at once was a mistake, made to save time: it shows neither a pass nor a defect. The cold nodes read 133 GiB from the shared disk, and that machine had just failed
[another run](disk-writes.md#result) for an unknown reason. Each must be run alone. In the short run the p99 rose from 570 to 660 ms as the state outgrew the cache, so the full one may fail alone too. [Both did](final-measurements.md#a-growing-state).

### The goals

| Goal | Measured | What stands in the way |
|---|---|---|
| A billion keys in 2 GiB | 500 million in 1.4 GiB ([state-shards.md](state-shards.md#result)) | Not run, for lack of 42 GB of disk |
| 100,000 uniform updates a second, on a disk of 119,000 reads | 78 to 90% of a slower disk's reads | The sweep's bytes allow about 86,000, and the one thread that runs the blocks 62,000 |
| 30,000 tx/s without the page cache | 15,000 for 120 s | Four nodes share one disk, and each needs up to two reads for a cold transaction: 240,000 a second. 30,000 was not run |
| Restarts in 3 s and 2 s at any age | A verifier 4.8 s after 13 million transactions, a validator 1.1 s ([time-budget-state-on-disk.md](time-budget-state-on-disk.md#ten-minutes-of-a-growing-state)) | The verifier's time includes catching up under load. It was not split, nor measured again with the longer log |
| A balance at the oldest block in 1 ms | 253 µs at the p99 for a changed key, and 1,153 for an unchanged one ([past-state.md](past-state.md#measurements)) | An unchanged key is searched in all 29 runs, which have no filters |
