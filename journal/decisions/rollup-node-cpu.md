# The fixed CPU cost of a rollup node

## Problem

The baseline used 23 cores at 30,000 tx/s and 26 at 45,000, so most of its CPU did not depend on the rate. In a profile
at 3,600 tx/s, the kernel under the compute threads (task switches, `sched_yield`) took 26% of an operator and 16% of a
verifier. Most blocks hold a few transactions, and each one made up to four rayon jobs. A rayon thread that runs out of
work yields and steals for a while before it sleeps, which costs more than such a job.

## Measurements

All 16 nodes of the reference topology ran on one 8-core virtual machine, with 200,000 wallets, variants in rotation.
The machine was about 75% busy, which hides part of the spinning that an idle one shows. Figures are cores, as the range
of three runs unless marked. Runs that failed to start on a port conflict were not repeated.

First series, 3,600 tx/s:

| Variant | Operators | Verifiers |
|---|---|---|
| One rayon job for each step (2 runs) | 1.48-1.57 | 2.18-2.32 |
| Short jobs of all chains in one queue, drained by one rayon job | 1.44-1.58 | 2.13-2.29 |
| Short jobs inline on the I/O threads | 1.50-1.52 | 2.11-2.15 |
| Execution and hashing of a small block in one job | 1.48-1.55 | 2.17-2.23 |
| Both the queue and the merged job | 1.45-1.53 | 2.07-2.20 |

The guess that fewer jobs would help was wrong: nothing here is outside the noise. The likely reason is that the cost is
paid each time a thread runs dry, and jobs arrive far enough apart that it does so after nearly every one. Admission,
the operator's most frequent job, was also left unchanged in this series.

Second series, 2,400 tx/s. Each row adds one change to the row above, except the last:

| Variant | Operators | Verifiers | Blocks executed |
|---|---|---|---|
| As before | 1.48-1.50 | 1.84-1.88 | 19,600-20,300 |
| Slots every 25 ms instead of 10 | 1.52-1.55 | 1.67-1.76 | 16,200-16,500 |
| Jobs start on threads that park at once; rayon runs only parallel iterators | 1.26-1.33 | 1.51-1.56 | 16,500-16,600 |
| Short jobs inline, admission at most every 3 ms | 1.25-1.28 | 1.49-1.51 | 16,400-16,700 |
| 25 ms slots with 2 rayon threads and 1 I/O thread | 1.24-1.37 | 1.36-1.53 | 16,400-16,500 |

## Decision

- **Parking threads**: 15% less on operators and 11% less on verifiers. They cost about 0.3 GiB over the 16 nodes, and
  the execution and attestation stages together took about 2 ms longer on this busy machine.
- **25 ms slots**: 7% less on verifiers. A busy rollup makes two blocks and attestations per base block instead of up to
  five, of which the base layer used only the last. The cross-rollup p99 did not change (656-693 ms, then 648-672).
- Inline jobs were dropped. They gain 3% and 5 ms, but would run contracts on the threads that serve sockets.
- Fewer threads gain as much as parking, but cap a process at two cores.

Each change was measured by itself only at low rates. Together with signer hints, they took the reference load from 23
to 17.3 cores on a quiet machine; the goal is 14.
At 15,000 tx/s on a busy 32-core machine, a profile after them shows
signatures at 37% of the rollup nodes' CPU, the state trie at 10% and the scheduler at 10%.

## Towards 14 cores and 90,000 tx/s

### Method

`lanvale.toml` with its 12 million wallets, cut to 6 to 10 s after a warm-up, without the audit. Machine A is a 32-vCPU AMD EPYC
VM with AVX-512, with incremental builds. Machine B has 32 older vCPUs with AVX2, of which its host withheld up to three. Profiles are 4 s of
`perf record -a -e cpu-clock`, since A has no cycle counters. A figure is from **one run** unless several are listed, and equal
runs differ by up to a core. So a small change is judged by the samples of its own functions.

### The profile of 22c56b5, and the floor

| Cores at 30,000 tx/s, machine A | Verifiers | Operators |
|---|---|---|
| Signatures, with Keccak | 3.1 | 2.2 |
| State trie | 1.5 | 0.55 |
| Allocator | 0.85 | 0.5 |
| Page faults | 0.6 | 0.2 |
| Other kernel time: wake-ups, sockets, files | 0.8 | 0.95 |
| EVM and the executor | 0.45 | 0.15 |
| The rest: history, store, JSON, tokio, copies | 2.2 | 1.65 |

Signatures and the EVM make a floor of about 6 cores. The expectation was that the rest is instructions, spent per block. Most of it
is waiting for memory and for the hypervisor. Dividing samples by counts, a page fault, a wake-up and a send each cost about
20 µs, and the first touch of a huge page about 6 ms. JSON, the usual suspect, was 0.23 cores.

### Each change

| Change | Measure | Before | After |
|---|---|---|---|
| Trie nodes in an arena (`state-trie.md`) | µs for each updated key | 3.0 to 3.8 | 1.2 to 2.1 |
| Keep freed memory | Faults/s of rollup nodes; their cores | 44,000; 0.80 | under 50; 0.14 |
| Signatures at a lower priority | 75,000 tx/s on B: finalized, p99 | 56,900, infinite | 73,900, 1,132 ms |
| | The same with fat LTO | 71,000, 1,802 ms | 74,600, 963 ms |
| Hash a small block in the job that executed it | Verifier cores, alternating | 5.62, 5.61, 5.56 | 4.99, 5.44, 5.48 |
| | Operator cores | 5.62, 5.44, 5.50 | 5.09, 5.63, 5.60 |
| | Attestation stage (ms) | 1.61, 1.53, 1.34 | 0.54, 0.69, 0.57 |
| Compact the state after 320 MiB instead of 64 | Cores of fjall's workers | 0.95 at 75,000 tx/s | 0.27 at 90,000 |
| Derive a balance key once in a block | SHA-256 on a verifier, µs a transaction | 1.1 | 1.0 |
| Admission prefetches its senders' accounts | Trie on an operator, µs a transaction | 9.0 | 6.8 |
| Thin LTO and one codegen unit | All nodes' cores, alternating | 12.5, 12.25 | 11.4, 11.7 |

**Priority** mattered most, and saves no work. Near the limit 60 to 100 threads are runnable, and each gets about 40% of a core.
Signature checks make up for that with more threads. The busiest chain's execution is one thread, so it fell behind while the
others were fine. Admission and large batches now run on threads that are 9 nice levels lower. Such a thread must not hold a lock,
so admitted transactions enter the pool on an I/O thread. A chain may have 12 admission jobs instead of 8, by the same arithmetic.

**Freed memory** was measured with purging off, and the product keeps it for two minutes. It costs 3 GiB over the 16 nodes. Purges
had also split a third of the huge pages. `execution-speed.md` found no gain from this, at a tenth of the load.

**The compaction figure** flatters the change: the profile after it was taken 11 s into the load, before the first compaction, and the one
before it at 16 s. The lasting gain is that a level is rewritten for five times as much new data. fjall stores these options, so only a new
data directory gets them.

**Without a figure of their own:** a chain that is behind executes its ready blocks in one job; an operator hashes commitments oldest
first, instead of twice; the pool keeps transactions in each sender's map; a transaction's input is a slice of its encoding; a
checkpoint sorts its changes instead of hashing them. The last three and the reuse of keys are each at the limit of what a profile resolves.

### Tried and dropped

| Variant | Result |
|---|---|
| jemalloc with huge pages and no decay, 60,000 tx/s | 24.1 cores and p99 1,214 ms, against 23.9 and 1,307 with mimalloc; 20.9 GiB against 23.6 |
| glibc's allocator, run by accident | 52,900 tx/s finalized, but only 15.4 GiB |
| One I/O thread | Operators 5.8 cores instead of 6.5. With two, on B, 4.9 instead of 5.3. But at 90,000 tx/s the four operators' I/O threads need 2.7 cores, unevenly |
| Fat LTO, on B | 24.2 cores instead of 24.7 at 75,000 tx/s. One program took 460 s to build, against 162 s for both without it |
| No niceness, or 8 compute threads, on B | Neither carried 90,000 tx/s |

A path for transfers that bypasses revm was again not built: all of execution is under 4 µs of a verifier's 47. A verifier keeps its
whole history and index (about 2 µs), because clients fail over to it.

### Result

These include the changes to batching and signer hints of the same period (`sender-recovery.md`), and not LTO. Machine A, at d3e6f0d:

| 30,000 tx/s, alternating, new seeds | Cores | Cross-rollup p99 (ms) | Peak GiB |
|---|---|---|---|
| 22c56b5 | 17.4, 17.6, 17.9 | 581, 827, 590 | 19.4, 19.7, 19.3 |
| d3e6f0d | 12.4, 13.6, 13.6 | 573, 577, 593 | 18.1, 18.4, 18.3 |

Other programs took up to 2.9 cores during these runs, most in the second pair.

| Offered tx/s | Version | Length | Finalized | p99 (ms) | Cores |
|---|---|---|---|---|---|
| 60,000 | 22c56b5 | 6 s | 33,950 | infinite | 23.2 |
| 75,000 | 25fbd9f | 8 s | 74,934 | 795 | 24.9 |
| 84,000 | With rarer compactions and 12 admission jobs | 10 s | 84,218 | 1,001 | 25.1 |
| 90,000 | d3e6f0d | 25 s | 89,580 | 917 | 26.0 |
| 90,000 | d3e6f0d, beside 1.1 cores of other work | 60 s | 71,734 | infinite | 26.9 |

So without LTO, 90,000 tx/s is the edge and not a sustained rate. In the last run the lag reached the client's 2 s retry interval
after 18 s, and never recovered. Retries go to verifiers, whose CPU rose from 12.7 to 15.3 cores, and refusals open nonce gaps.

At 90,000 tx/s, signatures with Keccak take 11.6 of the rollup nodes' 23 cores, the trie 2.0, execution 1.6, the allocator 1.3 and page
faults 1.0. Nothing else has a function above 0.3. Two costs remain unexplained:

- Four to five vCPUs stay idle, with no steal time, while over 60 threads are runnable. The guess is that the guest does not spread
  short-running threads at this load.
- Resident memory grows from 15 to 27 GiB in the first 20 s, and those faults make the first seconds the slowest. The other allocators
  needed less, so mimalloc's per-thread pages are the suspect.
