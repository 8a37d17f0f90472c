# Throughput of one machine

## Problem

The target was twice the highest rate of release 0.4.0 with AVX-512 IFMA, and 1.3 times without. **Both are missed.** Without IFMA the
rate rose from 75,000 to 84,000 tx/s. With IFMA no idle machine was available, and no rate is established.
[figures-one-machine.md](figures-one-machine.md#the-highest-rate) has the audited runs and the budget.

Machine A has 32 Zen 5 vCPUs with IFMA. It ran builds without LTO, beside up to 6 cores of other work. Machine B has 32 Zen 3 vCPUs without IFMA, and was
idle. A figure is from one run of `lanvale.toml`. Profiles are 4 s of `perf record -a -e cpu-clock`, grouped by leaf symbol.

At 120,000 tx/s on A, 32bf36e finalized 92,000. Its profile was flat: signatures 4.7 of 26 cores, the executor 2.8, the trie 2.6, and no other library above 1.6.

## Each change

The first three were profiled together, at 120,000 tx/s on A, and are told apart by their functions. Both runs were overloaded and had different
numbers of retries, so these gains are upper bounds.

| Change | Measure | Before | After |
|---|---|---|---|
| Keccak in four lanes (377a607) | Cores of Keccak | 1.19 | 0.44 |
| Wake the job thread that parked last (7aae0d4) | Verifiers' cores in the scheduler and the async runtime | 0.69 | 0.55 |
| Shared admission jobs (ee40d9b) | Operators' cores of signatures | 2.30 | 1.93 |
| | Their scheduler and async runtime, with the row above | 0.97 | 0.75 |
| | Median cross-rollup latency at 30,000 tx/s on B, with all changes (ms) | 546 | 550 |
| Prefetch the generator's table (008dd58) | Operators' cores that read it | 0.21 | 0.07 |
| Prefetch transactions, and keep 64 items' keys instead of a block's (008dd58) | Cores of key prediction | 0.33 | 0.15 |
| | Cores of all execution | 4.30 | 4.15 |
| Execution above hashing and signatures, and the pool's update after it (0430e8e) | A verifier's wall time for the busiest rollup, µs a transaction. The first is at 132,000 tx/s, and the second has the prefetching | 12.4 to 13.6 | 9.5 to 10.0 |
| **AVX2 kernel** (6368153) | Cores at 84,000 tx/s on B | 26.7 | 22.7 to 23.7 |
| | Highest rate on B | 78,000 | 84,000 |

Without a figure of their own: one prefetched pass encodes the history's receipts, receipts are hashed during their block, and lookups in unhashed blocks are prefetched.

The priority is the least certain of these. In overload on B, before the AVX2 kernel, 132,000 tx/s finalized 54,000 with it and 62,000 without.

With libraries alone, B needs 324 µs for a transaction, and 0.4.0 needs 327. So apart from the kernel, these changes only just pay for what was added since that
release, or gain less on B than on A. We did not measure 32bf36e on B, which would tell.

## The AVX2 kernel

The design of [checked-simd.md](checked-simd.md) trusts no kernel, so a second one needs no new safety argument. `build.rs` copies the IFMA kernel's source, and two
files replace its instructions.

| Limb product | Verdict |
|---|---|
| Emulate the IFMA instructions exactly, with FMA or with 32-bit products | Not built. 9 to 12 instructions each, by count |
| FMA that rounds towards zero | Not built. Rust assumes the default rounding mode |
| FMA that rounds to nearest, with a constant that takes out the offsets | Built. 6 instructions |
| The same in 5, with an FMA for the offset | No difference that A could resolve. It needs more registers and the busier pipes |

µs for each signature on A, where plain recovery took 40, or 44 with a hint for others:

| Batch | 8 | 16 | 32 | 128 | 400 |
|---|---|---|---|---|---|
| Admission | 51 | 41 | 42 | 32 | 28 |
| True hints | 29 | 20 | 15 | 11 | 8.4 |

We expected 16 cycles for each lane of a field multiplication, and got about 30. Sixteen registers are too few, and over a quarter of its instructions use the stack.
Under load on B, an operator still spends 51 µs a transaction on signatures, and a verifier 13.

## Wrong guesses

| Guess | Result |
|---|---|
| Eight Keccak lanes | The `keccak` crate has four, chosen at run time. `keccak-batch` has eight, under the AGPL |
| Huge pages for the heap | 16.7 and 17.3 cores at 75,000 tx/s on A, against 17.0 and 17.9. Too little for the memory that [retention.md](retention.md) found it to cost |
| Prefetching would take 15% off execution | It took 3% |
| The send window limits the rate | It closed only after execution was 100 to 200 ms behind |

Larger jemalloc thread caches were tried once, in overload on B: 76,000 tx/s finalized against 54,000 to 62,000. That deserves a run below the limit.

## What limits the rate

No hardware limit has been shown. The nodes fail at 24 to 25 cores, beside 1.5 of the load generator, while about five vCPUs are idle.

- **The busiest rollup's execution** carries half of the load on one thread. It takes 9 to 10 µs a transaction on A, mostly in cache misses: trie reads, revm's
  tables of a whole block, and collecting the changes. That caps the mix at about 200,000 tx/s on otherwise idle cores.
- **That thread waits for a CPU.** All nodes get their batches at the same moment of each base block, so run queues fill although the mean leaves cores idle. On A its
  jobs took 13 to 16 µs a transaction at 132,000 tx/s, and the submission loop ran every 10 to 60 ms instead of every 4. The operator is the slowest node, and sets the window.
- **Retries turn a backlog of 2 s into a collapse.** They move admission to the verifiers. A run that reached this point did not recover while the load lasted.

On A, 120,000 tx/s held for 7 s at a p99 of 955 ms with the first three changes, when nothing else ran. With all changes and 4 cores of other work, 105,000 failed within 4 s.
Release 0.4.0, with LTO and 3 cores of other work, had 1,010 ms at 87,000 for 20 s.

Next: find why the new build fails with fewer cores in use than 0.4.0, recognize executed repeats before their recovery, take the pool's work (0.85 cores at 120,000 tx/s)
out from under one lock, and execute in parallel.
