# A state larger than memory

## Problem

The whole trie was in memory, and the reference load writes a million new keys a minute. Over 30 minutes a verifier gained
85 MiB a minute ([retention.md](retention.md)), so it would exhaust a 32 GiB machine within hours. One that rejoined with an empty
disk peaked at 12 GiB and stayed at 9.2, against 6.7 for its peers.

Keys are hashes. A new or rarely used key therefore lands in a uniformly random subtree, and no eviction order can predict it.
What a design can choose is the cost of one such miss, and the pattern of its writes.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Map the arena to a file | The kernel decides the resident size. Each changed key dirties about seven scattered 4 KiB pages, nothing is checksummed, and it cannot be simulated |
| Read cold keys from the key-value store | It has only the finalized version, and no genesis keys. Rehashing a subtree would need a range scan |
| Replace cold subtrees in place, from a background thread | A node has a parent in each version, and readers take no lock |
| Pages with a few changed keys on top, in memory | Fewer writes, but a fourth kind of node in every algorithm |
| Pages in free lists by size | Random writes below the block size, which the kernel writes back in bursts beside the validators' syncs |
| **Pages appended to 64 KiB segments** | Built |

A page is the sorted entries of a subtree of up to 32 keys, without the values' leading zeros. Its parent already has its hash.
A read fetches it and leaves it on disk, and a change turns it back into ordinary nodes. Eviction is the last step of an update
and copies branches like any other, so old versions and the lists that free nodes needed no change. A cursor sweeps the keys, at
a rate proportional to the arena's lack of free lines. It also moves pages out of segments that are three quarters dead.

A page stays in memory until a task has written and synced it, every 100 ms. So an update does not wait for the disk, and a failed
write loses nothing: eviction stops until a retry succeeds. A checksum covers the page, its offset and the number of times that its
segment was reused, so a lost write is detected too. A failed read panics. Returning an error would have made every balance read
fallible, and the only remedy is the restart, which rebuilds the file.

## Cost

**Below the limit.** `--bench state_trie -- 600000`, µs per key, median and range of 12 alternating runs on a busy machine:

| | 20 keys a block | 200 | 2,000 | Read | Proof |
|---|---|---|---|---|---|
| `ca4328a` | 2.04 (1.82-2.23) | 1.73 (1.48-1.88) | 1.38 (1.15-1.52) | 0.52 (0.40-0.69) | 1.64 (1.23-1.83) |
| With pages | 2.01 (1.66-2.35) | 1.70 (1.45-2.00) | 1.33 (1.15-1.56) | 0.52 (0.40-0.61) | 1.48 (1.22-1.81) |

That is with one codegen unit, as in a release. With 16, updates were 4 to 15% slower.

**Above it.** `--bench memory_budget -- 2400000 400`, one run. Each key is uniform, and is read and then changed.

| Million keys | 3.0 | 3.6 | 4.8 | 6.0 | 7.2 |
|---|---|---|---|---|---|
| No limit: MiB | 350 | 414 | 501 | 581 | 666 |
| No limit: µs a key | 2.3 | 2.4 | 2.3 | 2.4 | 3.0 |
| Limit of 400: MiB | 350 | 401 | 401 | 401 | 401 |
| µs a key | 2.9 | 4.2 | 6.7 | 8.0 | 9.6 |
| Bytes written a key | 0 | 61 | 235 | 468 | 586 |
| Pages, and file, MiB | 0 | 32, 71 | 65, 185 | 113, 241 | 170, 410 |

Those reads hit the page cache. With the file dropped from the cache every 20 ms, a key took 140 to 190 µs instead of 13 (pages of 64).
A chain reads one page at a time; issuing a block's reads together is the next step for a file larger than the machine's memory.

## What each part gains

**Merging free extents.** Free lists are per size, and a growing trie keeps changing the sizes that it needs. Without merging,
the run above stays at 404 MiB only by evicting nearly everything: 17 µs and 1,219 bytes a key at the end. The growth test then ends at
7 MiB for a limit of 6. Updates merge only at the limit, so the usual path is still a pop from a vector.

**A reserve that adapts.** Evicted nodes are free only when the unfinalized versions are gone. With a fixed reserve of a sixteenth, an
arena grew until that sixteenth covered the delay: 6.25 MiB for a limit of 4. Each chunk beyond the limit now raises the reserve, and
the same run stayed within 4.25.

**Page size and compaction.** We first chose 64 keys and half-dead segments, because 32 and 64 measured the same in the run above.
That was an accident of its size. Subtrees shrink by 8 at each level, so pages cycle between an eighth of the maximum and all of it as a
trie grows, and that run never reached the large ones. From 1 to 3 million keys with a limit of 48 MiB, the worst of eight intervals:

| Keys a page | Compact below | µs a key | Bytes written a key | Final file, MiB |
|---|---|---|---|---|
| 64 | half live | 24.2 | 3,165 | 172 |
| 64 | a quarter | 19.0 | 2,387 | 224 |
| 32 | half | 13.7 | 934 | 170 |
| **32** | **a quarter** | 9.7 | 706 | 224 |

All four used 65 or 66 MiB, since 30 versions and the branches do not fit 48. With 16 keys, writes in the larger run were at most 333 bytes a key,
but the branches that stay in memory would double again, from at most 16 bytes a key.

**One line less in a chunk.** The new gauge showed the resident size rising by a third more than the tries. A chunk was 128 KiB with an
alignment of 64, so mimalloc took it from its 160 KiB class. With 2,047 lines, the peak for 489 MiB of trie went from 647, 647 and 651 MiB
to 509, 509 and 519, in alternating runs.

## Under the reference load

Ten minutes on 8-core VMs, one run each, at `41babed` (64 keys a page, compaction at half). One verifier lost its disk at 420 s.

| Verifier's limit | Tries, MB | Resident at the end, MiB | Result |
|---|---|---|---|
| 2.5 GiB (2,684 MB) | At the limit after 280 s, and at most 2,688 | 4,949 and 5,059; the rejoined one 5,011 | p99 632 ms |
| 512 MiB | 640 at the start, up to 1,870 | 2,745 to 3,330 | **Failed.** 130 to 200 MB/s of writes and 3.4 to 4.7 cores. One verifier fell behind, and the loss of another then gave latencies of 15 s |

A 22-second run on one machine had passed with 512 MiB (p99 595 ms, 45 MB/s), because its pages were still small. The failure led to
the table of page sizes. Its other cause remains: arenas do not shrink, so the chains that loaded first kept three quarters of the limit, and
the busiest had too little for its frequently changed keys. Moving chunks between tries would need idle chains to publish new versions.

## Loading

We expected the allocator's purge delay behind the rejoined verifier's 9.2 GiB. The code shows another cause of the right size: a snapshot
was applied to a genesis that the node still held, so their arena grew to hold both, and never gave the genesis's 2.3 GiB back. A restart
did the same. The peak was about six copies of the entries: compressed, decompressed, indexed, sorted, and twice as a write batch.

A restore now consumes a genesis of its own, 262,144 entries at a time. A snapshot stays compressed, and its sorted groups are merged as they
are read. The store takes them through fjall's table ingestion, which is atomic without a batch in memory. At most four are built at once.

On one machine, after 16 s of storage-heavy calls, a rejoin peaked at 6,526 MiB before, at 6,412 with streaming, and at 5,364 with the limit of
four and the smaller chunks (one run each). So at that size the constant buffers of 16 concurrent loads cancelled what streaming saved.
On the VMs above, the rejoined verifier was ready after 33 s with no peak. The purge delay is unchanged.

Storage nodes accepted snapshots four times as large as a node can load, and would have pruned below them. Memory used to run out first.
A verifier now refuses to upload one.

## Does anything else grow?

With a bounded state, verifiers had still gained 2 to 6 MiB a minute. We profiled one under jemalloc for 15 minutes: three rollups,
1,000 tx/s, 600 wallets and a retention of one minute.

| Minute | 2 | 4 | 6 | 8 | 10 | 12 | 14 |
|---|---|---|---|---|---|---|---|
| Heap, MiB | 49 | 75 | 102 | 82 | 112 | 96 | 108 |
| Without the store's writes, pruning and block cache | 14.9 | 13.6 | 13.0 | 13.5 | 15.9 | 14.5 | 15.1 |

Of the growth from minute 3 to 8, 97% was fjall's five memtables, which fill at different rates and are then flushed. We found no leak, and
changed nothing. At this rate the profile would miss one of a byte or two a transaction.
