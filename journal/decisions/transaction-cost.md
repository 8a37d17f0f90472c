# The CPU cost of a transaction

## Problem

In one region a payment's latency is within 4% of its limit, so what remains is how much one machine serves. At `639ee01`, 32 Intel cores with AVX-512 IFMA
held 105,000 tx/s of the reference mix, at 222 µs of CPU each against a counted floor of 67. A sale's peak needs 120,000. The profile is flat: no
function outside the signatures has 5%. [throughput.md](throughput.md) and [rollup-node-cpu.md](rollup-node-cpu.md) have the earlier rounds.

Machine B has 32 Zen 3 vCPUs without IFMA, and was idle. Machine A has 32 Zen 5 vCPUs with IFMA, and ran builds beside every measurement, so its figures
vary by a third. Whole runs vary by more than most changes gain. So variants ran **side by side**, as the three verifiers of one network, which have equal
work. Three identical ones differed by 2%.

## Result

**The target of 1.25 times the highest rate is missed. The CPU time fell by 8%, and no higher rate holds for 60 s.** `639ee01` and `1848bf9a` alternated on B, with the
default build, `lanvale.toml` and new seeds. A run was stopped once the median of two intervals of 2 s had exceeded 1.1 s.

| Version | Offered tx/s | Cross-rollup p99, ms | Cores |
|---|---|---|---|
| `639ee01`, unaudited | 87,000; 82,500 | Stopped after 18 s; 24 s | |
| | 78,000 | 1,084 | 23.3 |
| | 73,500 | 712 | 22.3 |
| `1848bf9a` | 103,000; 97,500; 92,000; 86,000; 80,600 | Stopped after 6; 22; 26; 28; 28 s | |
| | 75,000, audited without a violation | 1,221 | 20.4 |

**Our mistake was to screen with runs of 18 s.** From 80,600 to 92,000 tx/s, the new version's p99 stays near 700, 750 and 900 ms for the first 30 s of load. Then it rises above 1.3 s within
one interval, at 80,600 tx/s too, where cores are free. Four runs failed 32 to 38 s after the load began.

One more pair of runs points at the disk, which all 16 nodes and the runner share. Both had 81,000 tx/s for 40 s and the same seed, on B, without LTO or an audit:

| The nodes' directories | Cross-rollup p99, ms | Written | Idle vCPUs |
|---|---|---|---|
| On the disk | 1,277, from one spike about 30 s after the load began | 130 to 640 MB/s, or about 4 kB for each transaction | 5 to 10 |
| In memory, which is no valid result | 660, with no spike | Nothing | 6 to 11 |

Which write delays the syncs is unknown. Suspects are the kernel's write-back of 30 s old pages, and a merge or sweep of the nodes' files. Count the bytes of each directory before saving more CPU.

µs for each transaction at 75,000 tx/s on B, from 3 s of `perf` by leaf symbol, one run each. The floor is an estimate for a CPU with IFMA. The second column includes the state on disk, an hour of old
state and the new mempool, which had added 5% before this work. It also includes the archive, and the larger admission jobs of the work on wallets.

| Component | `639ee01` | `1848bf9a` | Floor |
|---|---|---|---|
| Signatures | 104 | 80 | 14 |
| Trie and hashes | 39 | 31 | 18 |
| EVM, executor and decoding | 23 | 18 | 14 |
| RPC, JSON and the pool | 10 | 14 | 2 |
| Storage, outside the kernel | 8 | 9 | 8 |
| Allocator, copies and page faults | 32 | 28 | 8 |
| Sockets and files in the kernel | 20 | 20 | 4 |
| Wake-ups and the async runtime | 29 | 30 | 5 |
| Other, which has 7 of the trie's in the second column | 43 | 46 | 12 |
| **Total** | **308** | **276** | **85** |

By the runner's count, those runs took 22.0 and 20.2 cores. At 30,000 tx/s for 12 s the two took 11.4 and 10.7 cores, at a p99 of 579 and 588 ms.
Verifiers fell by 16% and operators by 8%, and validators rose by 20%. An operator still spends 43 µs in the AVX2 kernel, against 49, so unrolling gained less on B than on A.

`growing-state.toml --rate-scale 0.5` with 256 MiB and no page cache finalized all 15,000 tx/s twice, unaudited: for 72 s on B at a p99 of 613 ms, and for 120 s on A at 1,486 ms.
The balance table keeps what a prefetch has read, but nothing else was built for it, and there was no control run.

## Signatures

Every node checks every hint ([checked-simd.md](checked-simd.md)), so the check cost more than the recovery. µs for each signature on A, from `cargo bench -p interlane-signatures`:

| Change | Measure | Before | After |
|---|---|---|---|
| Affine additions in the kernel and in the blinding | Check of 400, AVX2 | 10.2 | 4.6 |
| | Check of 32, AVX2 | 18.3 | 9.6 |
| | Check of 400, IFMA | 4.5 | 2.9 |
| | Check of 32, IFMA | 6.6 | 6.1 |
| Jobs of 800 hints instead of 400 | Check, AVX2; IFMA | 4.6; 2.9 | 4.4; 2.8 |
| The AVX2 product unrolled | ns for eight products, alone | 78 | 50 |
| | Admission of 256, AVX2 | 31.6, 27.0, 26.9 | 21.2, 21.2, 22.3 |

**Affine additions.** The kernel added each point to a bucket with a complete formula of 12 multiplications. An affine addition takes 6 if hundreds share one inversion. It
fails for two points with the same `x`, but the blinding makes all points independent and random, and a wrong sum only causes a fallback. The sums of the
byte buckets go through the same routine once more, into buckets for their two nibbles. That replaces 512 complete additions by about 80, and one window size serves all batch sizes.
The blinding itself fell from 18 multiplications to 6. Its formula has three lines, and is now part of the trusted code.

We counted 29 vector multiplications for each signature against 68. AVX2 gained that. With IFMA a multiplication is cheap, and the transposes and the pairing of points take as long.

**The unrolled product** was found in the disassembly, while counting instructions for another idea. The compiler had kept the outer loop of the 25 limb products, with
the ten columns in memory. [throughput.md](throughput.md#the-avx2-kernel) had blamed the 16 registers for that kernel's speed. Five instructions for a limb product
instead of six again gained nothing for a multiplication (51 ns against 50), and 4% for a squaring.

| Not built | Reason |
|---|---|
| Operators skip the check of their own recoveries | It would save about 2% of all CPU. A faulty kernel could then give an operator's clients a wrong sender until the next commitment halts it |
| Operators check at the batch instead of at admission | Jobs of 256 make the difference about 1 µs |
| Affine additions in the recovery | Its 200 steps depend on each other, and their inversions would cost what the additions save |

## Transfers without revm

Native and token transfers are 71% of the mix. Two earlier entries refused a second path for them, because execution was under a tenth of a verifier's time. With cheaper signatures it was a quarter.

| Option | Verdict |
|---|---|
| Keep revm's handler and journal, and skip only the call frame | Not built. Loading accounts into the journal and collecting them took more time than the frame |
| Empty the journal into a table after each contract call | Not built. Each call would load its contracts again |
| **A table of balances below the journal** | Built. revm takes an entry from the table when it first needs it, and a transfer changes the entry wherever it is |

The prediction of the next 64 items now reads their values, in one walk of the trie. Before, it only loaded their paths, and each read walked them again.
The path handles only success. It calls revm's own checks of the environment, the nonce and the fee, and the token's own checks, and then changes five numbers.
Whatever it does not accept goes to revm unchanged.

µs for each transaction in blocks of 1,000 on A, from `cargo bench -p interlane-execution --bench block`, with both versions running at once:

| Mix | Before | After |
|---|---|---|
| Native transfers | 4.6, 4.7, 2.9 | 1.5, 1.1, 1.3 |
| Token transfers | 5.6, 6.4, 4.7 | 2.2, 1.9, 3.2 |
| The reference mix | 4.6, 4.5, 7.4 | 2.4, 3.0, 2.4 |
| Simple contract calls, the fastest of 7 runs | 2.5 | 2.3 |
| Swaps, the fastest of 7 runs | 33.9 | 34.8 |

Swaps gained nothing, and nothing was tried for them: [contract-speed.md](contract-speed.md) still has their limits.

| Evidence that the results are the same | Extent |
|---|---|
| Random blocks with both paths, under rules versions 1 to 4, on a rollup and on the ledger | 25,000 transactions in each test run, and two million once |
| Bugs planted in the path | That test finds 10 of 11. The other removes the exclusion of access lists, which changes no result, because the intrinsic gas includes them |
| The auditor of `e74d864`, which has neither the path nor the table, on a network of the new nodes | `lanvale.toml`, `many-tokens.toml` and `swaps.toml` at 7% of their rates for 18 s: no violation |
| A review by a model that did not write it | No defect found |

## The execution thread on a full machine

At 96,000 tx/s on B, six vCPUs were idle while the system fell behind. The kernel's counters showed why the means mislead:

| Threads of the busiest operator | Running, cores | Runnable but waiting |
|---|---|---|
| I/O and blocking | 1.15 | 2.36 |
| RPC connections | 0.17 | 0.72 |

All nodes get their batches at the same moment of a base block, so every wake-up waits for milliseconds. That operator was up to 52 blocks behind its verifiers. A
job ended after 50 million gas, which is less than one of its blocks, so each block waited for an I/O thread and then for a job thread. A job now sends each block
through a channel, and goes on for up to 80 ms. The job pool also replaced any thread that had run for 30 ms whenever a job was queued, even beside idle threads. Neither change has a figure of its own.

At that rate, one run each: `execution_niceness = 0` and `compute_threads = 4` finalized 95,600 and 94,800 tx/s, and the defaults and `io_threads = 6` finalized 84,900 and 87,300. At the
edge a single run can go either way, and a niceness of 0 needs privileges for the first priorities, so the defaults stayed.

## The trie

We expected to update branches in place. Every unfinalized version must still prove and fork, so that needs undo logs and locks, as [state-trie.md](state-trie.md) found. The profile
showed something simpler: bookkeeping took three times as long as copying. Each branch built and copied arrays of eight optional children, and read a pair of 32-bit words right after storing them separately, which stalls.

| Change | Measure | Before | After |
|---|---|---|---|
| Visit only changed children, and name a hash by one word | µs for each key in blocks of 20; 200; 2,000, on A, medians of 8 | 2.17; 2.09; 1.78 | 1.92; 1.55; 1.31 |
| Non-temporal stores for new nodes. **Dropped** | The same | 1.92; 1.55; 1.31 | 1.81; 1.46; 1.26 |
| | A verifier's µs in the trie, side by side on B | 6.8 | 6.4 |

The stores would gain 1% of a verifier for new `unsafe` code. A quarter of an update now waits for its old nodes, and a fifth hashes.

## The allocator and the history

Side by side, µs for each transaction on one verifier:

| Variant | Machine | Measure | Default | Variant |
|---|---|---|---|---|
| **Slabs of 8 pages** | A | In jemalloc | 3.6 | 2.9 |
| Slabs of 16 pages | A | In jemalloc | 3.2, 3.6 | 2.3, 2.8, with up to 5% more memory |
| The same, and thread caches up to 256 KiB | B | In jemalloc | 1.9 | 1.4, with 3% more memory |
| Huge pages for the heap | B | Job threads | 28.7 | 28.2 |
| jemalloc's huge page allocator | B | Job threads | 28.7 | 28.6 |

Huge pages were again a wrong guess: the tries already have them, and they are 70% of the memory.

Writing old values read each one in key order, which is a cache miss each. That took 2 µs over the three verifiers on A. They are now prefetched, which has no figure of its own.

## Not built

| Idea | Reason |
|---|---|
| Profile-guided optimization | A prototype gained 4 to 5%. It needs a profile run that the README's build does not do, or a stored profile that goes stale |
| State reads and receipt hashing on other threads | It saves no CPU, and adds wake-ups, for which a full machine waits |
| A longer checkpoint interval | A prototype gained 7% of a verifier at 10 s. It lengthens restarts, and holds five times as many changes in memory |
