# The last measurements against the previous release

## Method

Unless stated, a run had 32 otherwise idle AMD EPYC vCPUs, the default build, a new seed and an audit. Each version used its own runner.
The host's other tenants are the main noise. Where they took CPU time from the machine, the row says how much.

## The reference load

`lanvale.toml` unchanged, in three alternating pairs, without AVX-512 IFMA. **The state on disk may cost 5% of the p99 or the CPU, and it stays within that.** The comparison includes every other change since `639ee01`.

| Measure | `639ee01` | `46e1517d` | Change of the median |
|---|---|---|---|
| Cross-rollup p50, ms | 552, 552, 551 | 554, 555, 554 | +0.4% |
| Cross-rollup p99, ms | 586, 581, 580 | 584, 585, 583 | +0.5% |
| Cores of all nodes | 12.25, 12.23, 11.62 | 10.31, 10.66, 10.29 | -16% |
| Of those, operators | 5.17, 5.23, 4.94 | 4.40, 4.59, 4.41 | -15% |
| Of those, verifiers | 4.59, 4.52, 4.36 | 3.68, 3.77, 3.66 | -19% |
| Peak memory, GiB | 14.0, 13.9, 13.9 | 14.3, 14.4, 14.3 | +3% |

An earlier series on another machine gave `639ee01` 586, 582 and 583 ms on 11.95, 12.22 and 12.54 cores. Our output filter lost two of the three results of `afae30b1`; the third was 587 ms on 11.15 cores. Its stages:

| Stage | Mean, ms | p99 at most | Lower bound |
|---|---|---|---|
| Admission | 8.4 | 20 | 0.1. It was 3.7 before the larger admission jobs |
| Batch | 47.5 | 75 | 0. This is the wait of a batch's oldest transaction |
| Certificate | 9.0 | 20 | 1 to 2 |
| Slot | 6.1 | 15 | 0 |
| Execution | 2.8 | 10 | Under 1 |
| Attestation | 1.2 | 7.5 | Under 1 |
| Inclusion | 41.5 | 75 | 25 |
| Finality | 200 | 250 | 200 |
| Relay | 3.2 | 10 | 0 |

The goal of 6 cores is missed. [The profile](transaction-cost.md#result) is flat, and without IFMA signatures are 29% of it.

## The highest rate

`lanvale.toml` with `--rate-scale`, for 60 s, in three alternating pairs without IFMA. Only the runs of `f389fed7` at 73,500 tx/s were audited. **1.25 times the rate of `639ee01` is missed.**

| Version | Offered tx/s | Cross-rollup p99, ms | Cores |
|---|---|---|---|
| `639ee01` | 73,500 | **2,924**, 690, 715 | 24.2, 22.0, 22.1 |
| `f389fed7` | 73,500 | 641, 612, 637 | 19.9, 19.4, 19.4 |
| `f389fed7`, once | 91,900 | **2,037**, with everything finalized | 23.7 |

The new version holds 73,500 in all three runs, and the old one in two; the host withheld 0.3 cores in the other. No rate between the two, or below them, was tried, so neither highest rate is known exactly.

At 91,900 the first 20 s of load stayed at 817 ms, and 6 vCPUs remained free over the run. The stages that sync grew most: the mean certificate from 13 to 38 ms, inclusion from 39 to 53 and finality from 200 to 218, against execution from 5 to 9.
That fits [the stalls of the shared disk](disk-writes.md#two-causes), although this run had no trace of syncs. The goals of 200,000 tx/s, and of 120,000 for ten minutes, would also need more than 32 of these cores.

### Both budgets

Medians in µs for each transaction, by the runner's count. The lower bounds are counted for a faster CPU with IFMA.

| Budget | `639ee01` | Now | Lower bound | Goal |
|---|---|---|---|---|
| All nodes at 73,500 tx/s | 301 | 264 | 67 | 134 |
| Of that, operators | 127 | 115 | | |
| Verifiers | 129 | 104 | | |
| Validators with storage | 29 | 30 | | |
| Sequencers and relayers | 17 | 16 | | |
| Operators, for a wallet's payment | 655 | 427 | 190 | 250 |

The profiles by component were not repeated. They, and the gains of single changes as far as those are known, are in [transaction-cost.md](transaction-cost.md) and [wallet-cpu.md](wallet-cpu.md).

## Wallets

`lanvale.toml` in wallet mode at 18,000 payments/s for 20 s, unaudited, in the same three pairs. `46e1517d` has the runner's corrected order of nonces.

| Measure | `639ee01` | `46e1517d` | Ratio in each pair |
|---|---|---|---|
| Operators' µs for a payment | 624, 658, 655 | 428, 427, 420 | **0.69, 0.65, 0.64**, against a target of 0.7 |
| Cross-rollup p99, ms | 597, 604, 603 | 608, 608, 607 | |
| Cores of all nodes | 16.6, 17.4, 17.3 | 12.6, 12.5, 12.3 | |

Five more runs of `46e1517d` followed on that machine, in this order. **Over these 14 minutes the host withheld 5.1 cores on average,** against 0.02 during the pairs. We have no figure for each run.

| Run | Offered/s | Finalized/s | Cross-rollup p99, ms | Cores: nodes; generator |
|---|---|---|---|---|
| 45 s, unaudited | 30,000 | 29,724 | 1,109 | 19.1; 6.1 |
| 45 s, unaudited | 26,100 | **2,097** | Unfinished | 9.6; 6.9 |
| 45 s, unaudited | 21,900 | **1,819** | Unfinished | 11.1; 7.6 |
| 300 s | 21,900 | **1,671** | Unfinished from the first 20 s | 11.8; 9.5 |
| `wallet-pauses.toml`, which passed | 17,520 | 17,514 | 602 to 606, from 10 s after each of the six pauses | 11.8; 3.8 |

**Three runs collapsed to under a tenth of their rate, and stayed there.** The audit of the long one found no violation. A lack of CPU can have started that, but it does not explain a rate so low for five minutes, while the nodes and the generator used 21 cores.
The rate equals that of [the deadlock of the connection table](wallet-recovery.md), which is the suspect. No counters were kept.

**`f389fed7` then held 21,900 payments/s for five minutes at a p99 of 616 ms,** audited, on another machine whose host withheld nothing. No second exceeded 677 ms. The nodes took 14.7 cores, and the generator 4.6.
That version has the later changes to overload, but was not tried on a machine that loses cores, so the collapse is not known to be fixed. The full 30,000 was not run for five minutes.

## Overload

One run each of `f389fed7`, without IFMA. The first two had `--rate-scale 0.71 --time-scale 0.6`, ten vCPUs for the nodes and no audit. They ended 2 s after the load, so their backlog did not drain.
That scale assumes a capacity of 32,000 tx/s, which was not measured here, and which the first row shows to be too low.

| Workload | Result | p99, ms |
|---|---|---|
| `sustained-overload.toml` | 39,862 tx/s, and no unanswered request | Other rollups **1,463**; inbound **1,520**; new senders 935; regular users **5,881** |
| `refused-overload.toml` | **22,938 tx/s**, and no unanswered request | Other rollups **4,059**; inbound **5,717**; new senders **1,781**; regular users **17,900** |
| `flood.toml --rate-scale 0.75`, audited | Passed | Other rollups 727; regular users 1,597; afterwards 575 |
| `rush.toml --rate-scale 0.75`, audited | **Failed** | Other rollups **1,736**; the sale 1,834; afterwards **763** |

## A growing state

`growing-state.toml` at `46e1517d`, for its full ten minutes, alone on that machine. **It failed its p99, with 1,126 ms against 1,000,** and passed every other required check, with a clean audit. It finalized 29,994 tx/s on 9.6 cores and 15.5 GiB.

| Seconds | Worst p99 of a second, ms |
|---|---|
| Up to 230 | 602 |
| 230 to 510 | 597 to 920, and once 1,263 |
| 510 to 600, with the rebuild of an empty verifier from 520 | 782 to 1,745 |

The host withheld 4.0 cores on average, so this run does not separate the state's size from the host. The mean certificate, which needs no state, took 14 ms instead of 9, and execution 6 instead of 3.

| Restart | Seconds until it has caught up | Limit |
|---|---|---|
| A verifier, early | 1.5 | 10 |
| A verifier, after 13 million transactions | 8.3 | 10 |
| A validator | 1.1 | 5 |
| A verifier with an empty disk | **34.8** | 30 |

The late restart took 4.8 s before [the sweep's cycle became longer](disk-writes.md#changes), which lengthens the replay. The goal of 3 s is missed.

### Without the page cache

`--rate-scale 0.5` with 256 MiB for states and no page cache, at `afae30b1`, for the full ten minutes on 16 vCPUs. No other workload ran, but compilers used the machine's other cores and its disk.
**It failed, because the disk's reads were exhausted.** It finalized 12,164 of 15,000 tx/s, and served 87%. The audit was clean, and no node's states exceeded 263 MiB.

| Seconds of load | The device's reads/s | Course |
|---|---|---|
| 0 to 65 | 9,000 to 24,000 | A p99 of 570 to 680 ms |
| 65 to 125 | 36,000 to 43,000 | 650 to 1,390 ms |
| 125 to 185 | 51,000 to 54,000 | The backlog begins to grow |
| 185 to 520 | 56,000 to 72,000, at a queue depth of about 110 | The busiest rollup is minutes behind |

A read had 7.4 kB on average. A probe of 128 threads with direct reads got 61,000 and 69,000 a second of 8 kB from that disk, and 74,000 and 76,000 of 4 kB. We had assumed 119,000.

One verifier read 10.5 million buckets for about 8 million transactions, or 1.3 each, and the busiest operator 1.4 million in all. Nearly every transaction adds a key to a random bucket, which must be read for its hash, so about one read is the lower bound.
The three verifiers and the operators then need some 65,000 reads a second from the one disk, beside 10,000 writes. A node with a disk of its own needs 20,000.

| Not built | Reason |
|---|---|
| Three times the share of memory for buckets | By our estimate it saves a sixth of the reads at this size, and nothing once the state is larger. It takes that memory from unstored changes |
| Buckets of one page | The probe gains at most a quarter, and the buckets' hashes would take twice the memory |

The goal of 30,000 tx/s needs twice those reads. The late restart took 164 s in this run, since the verifier caught up on an exhausted disk.

## Memory after an overload

[A verifier had stayed 86 MiB above its budget](state-in-nodes.md#waiting-at-the-memory-limit) of 628 MiB, 55 s after an overload. **That excess does not persist: we had stopped looking too early.**
The load of `growing-state.toml` ran at 7,500 tx/s with 128 MiB for states, and at 60,000 from 20 to 30 s. One unaudited run of `740ea1ca` on 16 vCPUs, with other options of jemalloc on each verifier. Anonymous memory, in MiB:

| Seconds | Defaults | `dirty_decay_ms:0` | Also one arena, small slabs and no thread cache |
|---|---|---|---|
| 16 | 239 | 191 | 149 |
| 48, when the backlog has drained | 760 | 539 | 476 |
| 94 | 812 | 625 | 400 |
| 98 | 764 | 384 | 286 |
| 108 | 500 | 390 | 294 |
| 124 | 530 | 401 | 284 |
| 116, in a run without the overload | 322 | 237 | 196 |

All three release memory at the same moment, about 60 s after the clients' last retries. That is the idle timeout of [the index of recent receipts](status-queries.md), which a lookup of a resent transaction starts.
We infer that from the time alone. The index takes up to 256 MiB for each chain, and the stated budget had omitted it. Of what remains, 130 MiB are freed pages that the allocator has not yet returned, and 120 are its slabs and caches.

This does not explain another case: in [the second hour](one-hour.md), the busiest operator kept 550 MiB more for 24 minutes after its surge.

## Other workloads

One audited run each, with a new seed. No audit found a violation.

| Workload | Commit | vCPUs | Result |
|---|---|---|---|
| `failover.toml` | `afae30b1` | 32 | Passed. The longest stall was 253 ms, and the p99 643 ms over the failovers and 696 without a zone. A wiped verifier took 7.0 s, and a validator 14.8 |
| `swaps.toml` | `afae30b1` | 32 | Passed, with 633 ms. That misses its goal of 625; `639ee01` once had 604 |
| `long-stall.toml` | `16f70aa8` | 16 | Passed, with 12,086 ms after the stall, where the lower bound is 12,000. The nodes peaked at 34 GiB |
| `status-flood.toml` | `16f70aa8` | 16 | **Failed** one check: local payments took 1,620 ms during the outage, against 1,500. The machine's other cores were busy. It was not repeated on 32 |
| `reorg.toml` | `f389fed7` | 32 | Passed, with 31.9 s, where the lower bound is 24 |
| `three-regions.toml`, with a validator paused for 100 of each 125 ms instead of a dead one | `f389fed7` | 32 | Passed, with 1,060 ms while healthy and 1,409 with the slow validator. Both latency goals are missed; the median is 952 ms |
| `launch.toml` | `f389fed7` | 32 | **No result.** Our own timeout of 420 s ended it before its report. A second attempt showed why: its 12 million earlier payments alone take 400 s |
| `many-tokens.toml` | `b54d0b7a` | 32 | **Failed** its p99, with 1,239 ms against 750, on 20.6 cores and beside a linker. Everything was served. One unaudited run of `639ee01` on the same seed had 29,111 ms on 19.3 cores, but other processes took 6 cores then. [It missed that limit before](../bugs/KNOWN-14-missed-latencies.md) |
