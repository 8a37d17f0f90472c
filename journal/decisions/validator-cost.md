# What a validator's CPU and traffic follow

## Did the sync before each vote raise p99?

The p99 of `lanvale.toml` had been 583 to 623 ms. After 8c7f339 added a sync of the vote mark, one run on another machine
gave 829 ms. The sync was the obvious suspect, and it was the wrong one. The same code gave 587 ms on a quiet machine
(9 s, one run), and 697 ms while a profiler sampled all cores. The cause of the 829 ms is not known.

One program with the sync switched, 30,000 tx/s, 1.2 million wallets, 6 s, three seeds in rotation:

| Vote mark | One write (ms) | Proposal to commit (ms) | Cross-rollup p50 | p99 |
|---|---|---|---|---|
| Synced | 0.68, 0.73, 0.67 | 10.1, 11.3, 10.3 | 543, 544, 543 | 588, 606, 579 |
| Not synced (unsafe) | 0.05, 0.06, 0.05 | 9.1, 10.4, 8.8 | 544, 546, 542 | 590, 612, 572 |

So the sync costs about 1 ms of a round, and stays. It did hold one of two I/O threads, so a slow disk could also delay
uploads and feeds. It now hands that thread's tasks to another first. That gained nothing measurable on this disk.

| Way to remove it from the round | Why it was not built |
|---|---|
| A mark synced ahead, or behind | Either a current journal fails the check after a power loss of all validators, or a recent backup passes it ([validator-rejoin.md](validator-rejoin.md)) |
| Queue the vote, and let the voter go on | The vote also leaves inside certificates, which would all have to wait too |
| Keep the whole journal beside the key | Safe, with three syncs fewer in series. It moves a stored format, and a validator with an empty data directory would vote before it has caught up |

## CPU

Four validators with their storage nodes, and three sequencers, in cores at 30,000 tx/s (one profile each):

| | Validators, 22c56b5 | With [one batch a block](batch-schedule.md) | Sequencers, 22c56b5 | With one batch a block |
|---|---|---|---|---|
| Total | 2.45 | 2.02 | 0.82 | 0.65 |
| Disk writes, syncs and task switches | 0.59 | 0.59 | 0.04 | 0.03 |
| Sockets, wake-ups and encryption | 0.44 | 0.35 | 0.30 | 0.28 |
| Ed25519 | 0.26 | 0.23 | 0.08 | 0.04 |
| Allocation and page faults | 0.30 | 0.25 | 0.11 | 0.08 |

The earlier floor of 0.1 cores counted hashing and votes only. Most of the cost is per base block, not per transaction:
validators take 1.7, 1.9 and 2.3 cores at 15,000, 30,000 and 60,000 tx/s. At light load, `strace` counts for each
validator and block 16 syncs, 30 sends, 29 receives and 121 futex calls, and on this virtual machine a wake-up or a send
takes about 20 µs. Twelve of the syncs are the consensus library's, for its journal, caches and archive.

These were estimated from the profile at 0.01 to 0.1 cores each, and not built: syncing the journal only before a vote,
which takes over the library's main safety rule; fewer and larger attestations, which delays the last rollup of a slot;
encoding a feed's block once for all subscribers; and one feed for each process instead of three.

## Traffic

MB/s that one validator receives, with 40 rollups (one run each; the last column includes the idle setup):

| Load | Batches, as a storage node | Attestations | Everything else |
|---|---|---|---|
| 30,000 tx/s, 22c56b5 | 7.6 | 1.7 | 2.6 |
| 15,000 tx/s | 4.0 | 0.8 | 1.7 |
| 30,000 tx/s | 7.6 | 1.0 | 2.1 |
| 60,000 tx/s | 14.0 | 1.2 | 2.5 |

Batches follow the storage group's transactions, and more groups divide them. The rest grows by half while the load grows
fourfold, as more of the small rollups have a block in every base block. It is bounded by the number of busy rollups times
the block rate. Every validator must see each rollup's commitment, so that bound is inherent in one log.

Its constant is not. A commitment carries the totals of every asset that ever crossed its rollup, 50 bytes each, where
the design wanted only those that changed. In blocks that is part of the hashed and stored format. In attestations LZ4
already removes the zero bytes, and sending differences was estimated to save another fifth, for a new wire version. Neither was changed.
