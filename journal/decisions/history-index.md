# Finalized history: append in memory, index in sorted runs

## Problem

Every rollup node must find a receipt by hash, a message by id or wallet, and logs by address and topic. At the
reference load that is 30,000 transactions/s and about 2,500 blocks/s on each of four nodes, and the append sits between
finality and the client seeing it. So the append has to cost nothing, and the index has to stay cheap as it grows.

All figures are from `cargo bench -p interlane-history`, on a 32-core machine that was heavily loaded by other work (load
average 80 to 230), with files in the page cache. Medians are usable; the 99th percentiles are mostly scheduler noise.

## Decisions

**An append touches only memory.** It pushes an `Arc` of the block. One sync a second then compresses the blocks of all
chains into one segment log, writes one index run, and commits one batch of the key-value store. A log for each chain
would have been simpler to prune, but needs a sync and a file for each of up to 1,000 chains. What a crash loses is
replayed from the base layer, so answering from unsynced blocks breaks no promise.

**One inverted index serves everything.** A posting is a 56-bit fingerprint and a 40-bit block number. Hashes, wallets,
log addresses and topics all use it, and the reader checks the block, so a collision costs one read. Header blooms were
rejected without a measurement: the busiest chain makes 8.6 million blocks a day, so one day's query would scan 2.2 GB of
them.

**Postings go into sorted runs, not into fjall.** 7.65 million transactions (255 s of load), except where marked:

| Index | CPU for each transaction | Disk for each | Unknown hash, median |
|---|---|---|---|
| fjall, transaction hashes only (`store-index`) | 3.6 to 4.7 µs | 32 to 44 bytes | 21 to 33 µs, after the fix below |
| Sorted runs, all 2.2 postings, **and** storing and freeing the blocks (`blocks`) | 5.9 µs; 3.3 to 3.6 µs with mimalloc (3 million) | 26 bytes of index, 181 of blocks | 53 µs in about 17 runs; 16 to 26 µs (3 million) |

fjall would need about 8 µs for the same postings alone (2.2 times its row; arithmetic). In a profile of the sorted runs,
listing, sorting and merging postings are about a tenth of the samples. The price is a lookup in every run, and about 300
lines of our own. Eight runs merge into one, so their number is logarithmic up to the cap of 2^30 postings for a run.
Each run is a static B-tree with only its top layer, at most 64 KiB, in memory. A flat array of page boundaries was the
first idea; it grows by about 700 MB a day.

## Smaller changes

| Change | Before | After |
|---|---|---|
| Partition fjall's filters and indexes on every level: unknown key, median of three alternating runs | 284, 314, 518 µs | 33, 21, 28 µs |
| List a block's postings right after encoding it: CPU for each transaction, alternating | 3.56, 3.60, 3.47 µs | 3.55, 3.31, 3.33 µs |

The first was an accident. The fjall variant's first run showed 777 µs for a miss, which would have made the comparison
look far better for sorted runs than it is. By default a table's filter is one block; our reading is that with small keys
it exceeds a shard of the cache, and is read again by each lookup. The setting applies to every user of the store. The second is at the edge of the noise.

A wrong guess: compression was expected to dominate the sync. LZ4 is 4% of the samples. Most of the time goes to
cache misses, in walking and freeing receipts that are a second old.

## Known costs

- A receipt of an old block decodes the whole block: 0.3 to 0.7 ms for 150 transactions, of which recomputing their hashes
  is a large part. Storing the hashes would add 32 bytes to each 181.
- A restart takes 0.2 to 0.9 s, and does not grow with history in these runs.
- A block's raw transactions are stored here as well as in the storage group.
