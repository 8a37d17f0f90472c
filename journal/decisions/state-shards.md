# The state on disk: sorted shards under the trie

## Problem

The trie was rebuilt from the key-value store at each start, and evicted to a scratch file ([state-on-disk.md](state-on-disk.md)). At 100 million keys
that took 46 s and 2.1 GiB for a limit of 1, and made 10,300 updates a second without the page cache. Its branches could not be evicted, and would take
11 GB for a billion keys. A load of new wallets reaches such sizes in hours. [state-in-nodes.md](state-in-nodes.md) has what that did to a node.

The aims were 500 million keys in 1.5 GiB, updates at half of the disk's rate of random reads, and a reopen within 5 s of SIGKILL. Roots and proofs
must not change, and a state that fits in memory must stay as fast as it was.

## Five engines

Prototypes on 8 vCPUs and a disk of 119,000 random reads a second, with 100 million keys and no page cache. A block reads and changes 5,000 keys and computes
a root, and ten blocks stay unfinalized. Runs lasted 12 to 20 s, and only the shards were aged to a steady state, which favors the others. Costs are for one uniform update.

| Engine | Updates/s, uniform | Zipf | CPU, µs | Read, kB | Written, B | Disk, B/key | MiB | Reopen, s | Same root |
|---|---|---|---|---|---|---|---|---|---|
| The trie with its scratch file | 10,300 | 17,900 | 37 | 0.8 | 240 to 1,000, not durable | 44, and 93 in fjall | 2,190 | 46 | Yes |
| The same, with 32 reading threads | 32,500 | 54,600 | 37 | 0.8 | The same | The same | 2,200 | 46 | Yes |
| The trie's top above fjall | 37,200 | 46,700 | 102 | 17 | 160 to 570 | 48 | 950 | 2 to 3 | Yes |
| **The top above sorted shards**, io_uring | 95,800 | 100,700 | 12 | 2.6 | 400 | 50 | 820 | 2.0 | Yes |
| The same, with 32 threads | 62,900 | 81,900 | 32 | 2.6 | 390 | 50 | 800 | 2.1 | Yes |
| The same, io_uring, 500 million keys | 72,800 | 82,800 | 24 | 6.7 | 1,620 | 41 | 860 | 2.2 | Not compared |
| NOMT 1.0.5 | 13,100 | 11,800 | 217 | 13 | 10,800 | 77 | 1,490 | 0.03 | No |
| QMDB 2026.10 | 41,500 | 72,300 | 57 | 4.2 | 230 | 140 | 2,990 | 29 | No |

NOMT blocks its readers during each commit, and marks a node's kind in its hash. QMDB's root depends on the order of operations, and each start rebuilds an
index of 12 bytes a key. Firewood's license excludes this use, and MonadDB is not a Rust crate.

Shards won because the root is defined by key prefixes: any store that returns a prefix's entries preserves it, and needs no node of the trie on disk.
The prototype had one mutable version, buckets of a fixed depth, and neither deletions nor proofs.

## The design

| Question | Chosen | Rejected, by reasoning unless a number is given |
|---|---|---|
| What an evicted subtree points to | Nothing. A stub means "as in my nearest stored ancestor" | A file and an offset: each sweep would have to relink every live version |
| Where the buckets' hashes are in memory | In the trie's branches, whose versions already exist | In the store, which would need a second persistent tree |
| How a commit learns the changes | Each version links to its parent's, and a commit cuts that list | From the caller, who can be wrong. A comparison of two tries reads every changed bucket again, and pins the older one |
| Committed changes that a shard lacks | Immutable runs for each shard, merged at a ratio of 4 | One array, which unfinalized versions would hold twice |
| The log | One for all chains, with the new hash of each changed bucket: 82 bytes an update | One for each chain: 400 syncs a checkpoint. No hashes: a start would read every changed bucket |
| Sweep and commit | They exclude each other, and the log names files by id | Concurrent: a commit would log hashes for buckets that the sweep is splitting |
| Memory of several chains | One arena, and one clock hand over the key space that all tries follow | One arena each, as before, where the chains that loaded first kept the budget |
| Memory after a stall | Chunks beyond the capacity have their own free lists, are emptied by eviction, and are unmapped | One pool: long-lived branches end up in every chunk |
| Concurrent reads | `posix_fadvise` for a window of 64 buckets, then `pread` | io_uring was cheapest above, but Docker's default profile blocks it, and a fallback is a second path. A pool of threads took 2.7 times its CPU |
| The page cache | Used. `bypass_page_cache` drops each page after its use, for measurements | Direct I/O wastes a machine's spare memory |

A sweep rehashes each shard that it writes. That is the code of the bulk load, and it makes a shard's bytes a function of its prefix and its entries. So a peer can
copy a shard and check it alone against the root, and a run is already a sorted delta of one shard. Neither transfer exists yet.

A miss in a full cache keeps only the changed key's path, with stubs beside it: about 1.4 kB instead of the 11 kB of its bucket. While the cache is less than half full it keeps
the whole bucket, so that a restarted node warms a hundred keys with each read.

## What failed

**Buckets at every third level** (`3d7299d`). A branch spans three bits, so we first let buckets end only there, with at most 256 keys. They then vary by a factor of eight.
500 million keys had 238 in each, and 600 million would have needed 1.4 GB of branches, so the target would have been met just before a cliff.
Buckets now have any depth and at most 128 keys. A stub can span two or four children, and a branch of stubs keeps one hash for each instead of fourteen.

| 62.5 million keys, loaded machine, one run each | CPU, µs | Read, kB |
|---|---|---|
| Every third level | 67 | 11.8 |
| Any depth | 54 | 8.6 |

The second run also had a smaller budget, and prefetched once for each block.

**A scan-resistant cache** (`330721a`, and `8c00064` without counting hits). `quick_cache` evicts first what was read once, which is every prefetched bucket. On an idle machine at 500 million keys an update
made 1.10 reads, and the extra tenth, read one at a time, took three quarters of the time: 33,900 to 36,700 updates a second in three runs. We guessed that hits promoted every bucket,
and stopped counting them. That was worse: 55,000 for ten seconds, and then 1.98 reads and 21,000. With a plain queue, 0.5% of a block's keys miss.

**Prefetching in groups.** That 0.5% still took 40 to 58% of the time while the benchmark prefetched again in groups of 256 keys. Each group waited for one read behind
the next block's 192. One call for each block waits once, and reading then took 30 to 37%.

**Sleeping once for a batch of reads.** Waiting for the last of 48 reads first should save wake-ups. Two pairs of runs gave 54 and 56 µs before, and 53 and 59 after, so it was removed.

**"A commit of a sibling is rare."** The first interface refused 16 in a row. But a verifier that lags hashes block 8 from block 0, and then finalizes block 5, which it
hashes from 0 too. Its tip then never descends from a stored version, and can evict nothing. A commit now also stores each fork on its way, in memory only.

**One descriptor for each shard.** It passed every test, because this machine allows 20,000. The RPC server leaves a node 1,500, which is about 120 million keys. The store now keeps 256 open,
and `openat` is 3% of the CPU at 500 million keys.

**Tests that passed at once.** Of eight planted bugs, three survived the first suite: keeping a failed commit's record, deleting files while the manifest is in doubt, and reusing a
generation's id after a crash. Each needed a failure of one step only, or a restart before the log was trimmed. They have tests now.

## Result

`cargo bench -p interlane-state-store -- --directory DIRECTORY`, with 500 million keys, a budget of 1,280 MiB and no page cache.

Three consecutive runs on one directory, on 32 cores with a load average of 130 to 260 from other work, which shared the disk too. The third is in the steady state.

| Run | Disk, random reads/s | Updates/s | Share | CPU, µs | Peak resident, MiB | Log, MiB | Reopen after SIGKILL, s |
|---|---|---|---|---|---|---|---|
| 20 s | 50,200 | 44,700 | 89% | 87 | 1,169 | 63 | 1.6 |
| 150 s | 49,800 | 44,700 | 90% | 92 | 1,328 | 591 | 3.1 |
| 140 s | 36,000 | 28,100 | 78% | 127 | 1,431 | 678 | 3.6 |

The disk's rate is from 2 s before each run, and the other work made it vary. The load took 115 s, and the state has 41.5 bytes a key. Memory was 720 MiB of nodes,
177 of runs, 159 of cached buckets and 42 of indexes. The rest is uncommitted changes, the sweep's buffers and what the allocator keeps.

| One update in the second run | Measured | Limit, counted |
|---|---|---|
| Reads of the disk | 0.99 | 1, because a bucket's entries are needed for its hash |
| Bytes read | 10,900 | 6,900: a bucket of 4,300, and the sweep's 2,600. The rest is rounding to pages |
| Bytes written | 2,630 | 2,600 at this budget |
| CPU | 92 µs: 41% in the kernel, 13% hashing, most of the rest cache misses in look-ups | About 10 µs for 430 hashes and one read through io_uring |
| The thread that runs the blocks | 28% waiting for the prefetch, 34% reading values, 38% updating, 0% waiting for commits | |

On a disk of 119,000 reads and 1.6 GB/s, the sweep's 5.2 kB leave room for about 86,000 updates a second. So 100,000 need a longer cycle, and thus more memory or a slower reopen.
The next limit is that one thread: reading and updating took 16 µs of it on the loaded machine, which allows 62,000 a second. A node hashes on another thread than it executes on.

The trie in memory was timed before and after, five times each, with `--bench state_trie -- 600000`. The fastest updates of 20, 200 and 2,000 keys took 1.62, 1.57 and 1.41 µs a key before,
and 1.65, 2.32 and 1.31 after. Runs of one program differed by more than a factor of two, so that shows only that nothing large has changed.

## Limits

- **A billion keys were not run**, for lack of 42 GB. The branches above the buckets take about 0.7 bytes a key, so they should fit 2 GiB.
- **Writes trade against memory and the time to reopen.** The sweep rewrites the state once for each cycle of the log, which is at most 1 GiB and half of the budget. At 500 million keys an update
  writes 2.7 kB. Beyond 64 GiB of shards the cycle grows instead. A second level of files would remove that.
- **Keys aimed at one prefix** cost their sender about a million hashes each. 512 of them in one bucket make the sweep rewrite that shard at once, which is up to 10 kB for each.
- **Shards split and never merge**, so a state that shrinks keeps its number of files.
- **The end of the log is recorded without a sync.** Damage to the last records together with a power loss gives an earlier checkpoint instead of an error.
