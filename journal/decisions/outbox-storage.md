# Outbox storage: keep the entries, recompute the low nodes

## Problem

A token launch takes one queue past 10 million leaves while clients ask for 500 proofs a second of random old messages.
A mountain range has two nodes, 64 bytes, for each leaf, which is more than a compressed payment itself. Unresolved
entries must also outlive the pruning of their blocks.

## Options

| Option | Nodes on disk for each leaf | Verdict |
|---|---|---|
| A row for every node | 64 bytes, and two keys | Not built: it doubles the disk and needs about 20 times the rows |
| Point into the stored blocks | few | Not built: a proof would decode whole blocks of thousands of messages, and blocks could not be pruned |
| Rows of up to 32 entries, and nodes only from level 5 up | about 4 bytes with keys | Chosen. A proof rehashes at most three partial groups |

The newest appends, and the peaks to their left, stay in memory until the second sync after them. Relayers therefore
build their deliveries without a disk read.

## Measurements

`cargo bench -p interlane-history -- outbox 100000000`: one queue of payments between random addresses, a restart before
each row, then 2,000 proofs of uniformly random leaves, each verified. One run, on a busy 32-core machine (load average
about 100), with files in the page cache. The append includes hashing, the sync and compaction.

| Leaves | CPU for an append | Restart | Read, prove and verify: p50 / p99 | Memory | Disk for a leaf |
|---|---|---|---|---|---|
| 100,000 | 1.8 µs | 54 ms | 96 / 179 µs | 28 MiB | 63 bytes |
| 1 million | 1.4 µs | 299 ms | 128 / 246 µs | 65 MiB | 114 bytes |
| 10 million | 1.6 µs | 221 ms | 157 / 257 µs | 89 MiB | 66 bytes |
| 100 million | 1.7 µs | 421 ms | 333 / 833 µs | 96 MiB | 61 bytes |

An earlier run up to 10 million gave 77, 110 and 176 µs. Memory levels off at the store's cache, and a restart is bounded
by the store's journal, which also explains the 114 bytes. The last step doubles the proof time, which is more than its three further nodes
explain. The likely cause is that the 6 million stored nodes no longer fit the 64 MiB cache; we did not confirm it. Reads
from a cold disk were not measured.

## Cost

With the largest payloads a group is 3.8 MB, and a proof of an old message hashes that much. Pruning works in whole groups,
so up to 31 consumed entries remain in each queue.
