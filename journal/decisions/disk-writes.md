# What the nodes write, and why a shared disk stalled

## Problem

From 80,000 tx/s on one 32-core machine, all nodes fell behind about 30 s after the load began, although cores were free. On tmpfs they did not
([transaction-cost.md](transaction-cost.md#result)). The 16 nodes wrote about 4 kB for each transaction to one virtual disk.

A preloaded library logged every write, sync and unlink of each process with its path and duration, and `/sys/block` gave the device's counts. Unless stated, a figure is from
one unaudited run of `lanvale.toml` at 81,000 tx/s for 70 s, with the default build, on 32 idle Zen 3 vCPUs. The disk is ext4 without a journal, mounted with `discard`.

## Bytes

Bytes for each transaction, over all nodes. Four storage nodes hold a batch, and four nodes execute it.

| Kind of file | `639ee01` | `b91e7d29` | After | Floor, and its count |
|---|---|---|---|---|
| Batches | 1,026 | 675 | 685 | 675: four compressed copies |
| Blocks and receipts | 800 | 811 | 817 | 675: the same, if receipts were free |
| The operator's transaction log | 296 | 292 | 297 | 170: one copy |
| State: shards | | 1,222 | 321 | 0, with an endless log |
| State: log | | 302 | 313 | 165: the changed entries without the buckets' hashes |
| State: changes for snapshots | | 123 | 117 | 0, if a snapshot read the log |
| Old state, with its merges | | 312 | 313 | 175: no merge |
| History index, with its merges | 192 | 201 | 203 | 110: no merge |
| Key-value store, which held the state in `639ee01` | 1,349 | 150 | 153 | 90: its journal |
| Consensus and the base layer's archives | 120 | 119 | 126 | 60 |
| The runner's record | | 65 | 65 | |
| **All files** | **3,793** | **4,292** | **3,429** | **2,120** |
| The device's writes | 3,959 | 4,398 | 3,545 | |
| The device's discards | 1,178 | 1,877 | 907 | |

So the 4 kB were not new: `639ee01` wrote nearly as much. The state on disk had only replaced the writes of the key-value store by more.

"After" was measured with the low priority below, which changes no byte. The device gets about 1,550 flushes a second. A payment waits for those of the transaction log (280 a second), of batches (190), of the vote journal (330), the vote mark (160) and the block cache (290). The log's
archive has 320 more, and all checkpoints and merges together about 110.

## Two causes

The longest sync of a vote or a batch in each second tells them apart.

| When | Longest sync, ms | That second's p99, ms | Cause |
|---|---|---|---|
| Between checkpoints | 7 to 11 | 610 to 680 | |
| Every 3.6 s | 19 to 53 | 720 to 850 | All verifiers checkpoint at once, and each submits 60 MB of blocks with one sync |
| 35 to 41 s after the load began, and again after 67 s | 150 to 405 | 1,340 to 3,560 | Below the virtual disk |

**The first cause is ours.** A probe that overwrites and syncs 4 kB takes 0.2 ms alone, 8.6 ms beside a writer that syncs 32 MiB at a time, and 0.4 ms beside one that syncs each MiB.

**The second is the late overload.** In those seconds every sync of every process stalls together, in steps of 100 to 200 ms, while the nodes write no more than before. The first stall came after 11 to 13 GB in each of
the three traced runs that had one, at 81,000 and 102,000 tx/s. The four earlier failures, at 80,600 to 97,500 tx/s, all came after 3.1 to 3.3 million transactions, which are 13 to 14 GB. A flush takes 0.2 ms and the disk
accepts 1.6 GB/s, so it ends in the host's page cache. The stalls look like that host's throttling of dirty pages, whose pauses last up to 200 ms. We cannot see the host, so that last step is an inference. Two traced runs of over 14 GB
had no stall, one of them of `639ee01`.

| Wrong guess | Evidence against it |
|---|---|
| The kernel writes back pages after 30 s | This kernel's `dirty_expire_centisecs` is 600 s, and the nodes sync everything within 2 s |
| All nodes merge at the same moment | They do, after 25 and 53 s, with up to 850 MB in a second. The longest sync was then 31 ms |
| The workload reshuffles its hot keys after 30 s | Without that, the spike came after 31 s |
| Deleted files, whose discards block the device | With every deleted file kept under a second link, so without a discard, the stalls came after 37 s |
| Checkpoints are too rare | With an interval of 500 ms they wrote 7% more, and the p99 was 2,054 ms |

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| The sweep's cycle is as long as the state, not a quarter of it | Bytes of shards for each transaction | 1,222 | 321 |
| | Discarded bytes | 1,877 | 907 |
| A write of 256 KiB or more starts its write-back at once, by the MiB. Blocks, old state and change files are written in steps of 512 KiB | Mean sync of a verifier's blocks; of its state log, ms | 12.4; 28.4 | 0.9; 3.5 |
| The same, and each node starts its checkpoints at a random phase | Longest sync of a vote or batch in a second outside the stalls, ms | 53 | 16 |

The two last changes were not measured apart. What they cost:

- A restart replays a log of up to the state's size instead of a quarter of it. The limits of 1 GiB and half of the memory budget are unchanged, so a large or a tightly budgeted state is not affected.
- Peers that serve an uncertified snapshot offer their last checkpoints, which now rarely have the same block. A download then has one source. That was already so on separate machines. Certified snapshots have fixed heights.

**A low priority for checkpoints and merges failed.** They use half a core on each verifier, at the priority of execution. So we moved them to the pool of nice 15, from which long jobs fall to 19.
Single seconds then had a p99 of up to 1,190 ms without any slow sync, against 850 before, and at 102,000 tx/s a sync of such a job took 340 ms while no vote waited for 25. They free trie versions and blocks
under locks that hashing needs, so we suspect a priority inversion. It was removed.

| Not built | Reason |
|---|---|
| Reusing deleted files | It would avoid the discards, which are not the cause |
| zstd for blocks | It would save about 5% of the bytes, for more CPU than LZ4's 3.8 µs |
| Merging 32 runs of old state instead of 8 | It saves one merge of two, and triples the runs that a read searches |
| Fewer bytes to avoid the stall | At the floor, 81,000 tx/s would still reach 12 GB in 70 s |

## Result

**The writes are lower and steadier, but no higher rate holds, and the last run was worse than the first.** Each group of rows had another machine of the same type. Every row is one run.

| Version | Offered tx/s | Cross-rollup p99, ms | Cores | Longest critical sync, ms | Course |
|---|---|---|---|---|---|
| `639ee01` | 81,000 | 932 | 23.7 | 46 | |
| `b91e7d29` | 81,000 | 3,262 | 21.8 | 405 | Two stalls of the disk |
| The same on tmpfs, for 40 s | 81,000 | 649 | 20.3 | | |
| These changes and the low priority | 81,000 | 1,112 | 22.0 | 208 | One stall, whose worst second had 1,450 ms |
| | 102,000, twice | Overloaded within 10 s | 23.7, 23.6 | 26 until then | 5.4 vCPUs idle |
| `acbf973f` with the [memory limit's wait](state-in-nodes.md#waiting-at-the-memory-limit) | 81,000 | Overloaded | | 24, by a probe | **Unexplained** |

The last run had no control and no trace, and the two runs after it on that machine failed too. It also includes 30 other commits. So it can be a slow host, one of those commits, or the random phase. At 18,000 tx/s that build
takes less CPU than `639ee01` ([state-in-nodes.md](state-in-nodes.md#the-cost-at-the-reference-load)).

**That possible regression did not recur.** At 81,000 tx/s for 29 s, in three alternating unaudited pairs, the code of `c2379b15` had p99s of 658, 653 and 682 ms, against 2,121, 718 and 840 for `b91e7d29`. Those runs end before the disk's stall.

### What stands in the way of a higher rate

At 102,000 tx/s neither the disk nor the sum of the cores is the limit. The mean admission took 30 and 48 ms instead of 13, and execution 26 and 46 instead of 6. After 2 s of backlog the clients retry, and the verifiers then admit
the same transactions: their RPC and compute threads rose from 2.7 to 16 µs for each offered one. The finalized rate fell to 74,000 and 86,000. Which queue of the busiest operator fills first was not measured.

µs for each transaction of `b91e7d29` at 81,000 tx/s, from `perf` over the whole run:

| Threads | Operators | Verifiers | Others |
|---|---|---|---|
| Admission and execution | 53 | 30 | 2 |
| Hashing and signatures of batches; admission beyond the share | 12 | 45 | |
| I/O and blocking threads, which include checkpoints | 34 | 35 | 43 |
| RPC connections and queries | 8 | 2 | 1 |

Call stacks at 24,000 tx/s, on a loaded machine, gave no large item outside signatures and execution. Of 394 µs, jemalloc had 20 and `memmove` 19, with no caller above 1.6. Futexes had 13, and the sweep 11, which the longer cycle
should cut to 3. That gain is below the spread between machines, and no run resolved it.

Huge pages for the whole heap gained 2 to 5% in four separate comparisons, the last one 4% of the operators' time under HTTP wallets. They stay off, because freed memory then [becomes resident again](retention.md).
`_RJEM_MALLOC_CONF=thp:always,metadata_thp:always` turns them on.

### A control on another machine

105,000 tx/s for 40 s with one seed, on 32 idle Zen 5 vCPUs with IFMA, just after a full test run. One run each, in this order. The rate was chosen too high: all three overload, so it neither shows nor excludes a regression.

| Version | Seconds until the p99 passed 1.5 s | Finalized tx/s | Cores | Idle vCPUs | Seconds with a critical sync above 100 ms |
|---|---|---|---|---|---|
| `acbf973f` with the wait | 2 | 97,100 | 21.0 | 7.5 | 12 |
| `b91e7d29` | 1 | 104,600 | 22.3 | 7.1 | 5 |
| `639ee01` | 8 | 92,200 | 25.4 | 4.3 | 0 |

- **Both newer versions fall behind sooner than `639ee01`, with more idle cores and before any slow sync.** Their mean execution takes only 10 to 12 ms. Their busiest operator refuses with `client_backlog`, and the p99 settles near
  2.7 s, which is one retry. So the next suspect is the admission's saturation rule, which throttles a chain once a commitment is late, and not CPU time.
- **`639ee01` again had no stall of the disk,** although it wrote as much. It has now had none in two runs, and the newer versions had one in five of seven. They also write 4 GB of genesis state just before the load. Whether that is the difference was not tested.
