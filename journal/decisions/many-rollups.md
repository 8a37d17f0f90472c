# 400 and 1,000 rollups on one machine

## Question

No process's CPU or traffic should grow with the network's total transactions or with its idle channels. Does it?

## Method

`workloads/many-rollups.toml` on one 8-core VM, with `rollups.count` and `rollups.traffic_share` set to each size. Its five
phases last 12 s each: idle; 1,000 tx/s on ten rollups; 1,000 tx/s over all; 500 payments/s between random rollups; idle
again, with up to 7,000 channels opened. One rollup has processes of its own. The figures are means per process over 7.5 s
of each phase, from `/proc` and `interlane_network_received_bytes_total`. **Each configuration ran once.** Byte counts
repeated within about 5% between the last two builds, and CPU within about 10%. Rollup nodes' CPU includes serving the load
generator's connections, one set per rollup.

## Results

Cores / received kB per second. A verifier hosts all rollups but one, and an operator a quarter of them.

| Phase | Rollups | Node of one rollup | Validator | Sequencer | Operator | Verifier | Relayer |
|---|---|---|---|---|---|---|---|
| Idle | 40 | 0.017 / 26 | 0.24 / 141 | 0.023 / 30 | 0.020 / 26 | 0.021 / 26 | 0.013 / 26 |
| | 400 | 0.018 / 26 | 0.25 / 140 | 0.024 / 30 | 0.029 / 26 | 0.034 / 26 | 0.019 / 26 |
| | 1,000 | 0.018 / 26 | 0.25 / 141 | 0.024 / 30 | 0.051 / 26 | 0.060 / 26 | 0.032 / 26 |
| Ten busy | 40 | 0.017 / 26 | 0.46 / 1,645 | 0.17 / 451 | 0.37 / 213 | 0.49 / 702 | 0.032 / 293 |
| | 400 | 0.016 / 26 | 0.45 / 1,615 | 0.16 / 456 | 0.36 / 217 | 0.49 / 701 | 0.041 / 298 |
| | 1,000 | 0.016 / 26 | 0.44 / 1,612 | 0.16 / 454 | 0.37 / 215 | 0.50 / 691 | 0.051 / 293 |
| All active | 40 | 0.078 / 56 | 0.48 / 2,567 | 0.17 / 759 | 0.36 / 313 | 0.52 / 1,049 | 0.038 / 556 |
| | 400 | 0.032 / 36 | 0.50 / 2,955 | 0.17 / 1,262 | 0.36 / 481 | 0.58 / 1,632 | 0.055 / 1,038 |
| | 1,000 | 0.021 / 33 | 0.53 / 2,974 | 0.17 / 1,388 | 0.36 / 520 | 0.61 / 1,766 | 0.073 / 1,152 |
| Idle again | 1,000 | 0.018 / 26 | 0.29 / 164 | 0.029 / 30 | 0.070 / 26 | 0.079 / 26 | 0.032 / 26 |

| Rollups | Ready after | Memory of all nodes | Cross-rollup p50 | p99 |
|---|---|---|---|---|
| 40 | 1.5 s | 3.3 GiB | 558 ms | 653 ms |
| 400 | 4.3 s | 4.7 GiB | 625 ms | 743 ms |
| 1,000 | 7.4 s | 4.9 GiB | 753 ms | 1,038 ms |

Every run passed the audit and resolved every operation. The last row misses the workload's p99 of 1 s; two earlier builds
gave 978 and 876 ms.

- A node whose rollup is idle does not notice the others' transactions, nor their number.
- Idle rollups add no traffic. They cost up to 0.04 cores per 1,000 on a process that hosts or relays them, because each
  base block still visits every chain.

## What grew, and was changed

| Cause | Change | Effect with 1,000 rollups |
|---|---|---|
| The relayer woke one task per chain in every block | One subscription per node | Idle relayer: 0.089 to 0.038 cores |
| It looked up every chain's blocks, and each watcher copied every chain's record, in every block | Only chains with open queues; persistent maps | Together: idle relayer 0.038 to 0.032, sequencer 0.030 to 0.024 |
| Proofs in the base feed repeat their upper nodes | LZ4 | A validator's feeds, all active: 6.8 to 3.7 MB/s |
| Every checkpoint rewrote all channels of a chain | One stored entry per channel | Found by reading; a test shows that idle channels are not written. Not timed |
| One chain's commitment made a channel subscription scan all of its chains | Read only those that signalled | No measurable gain at this rate |

## What still grows

- Validators, leading sequencers and relayers follow every chain that changed in a block. That is bounded by busy rollups
  times the block rate, not by transactions.
- In these runs every relayer received every changed channel record. [relayer-sharding.md](relayer-sharding.md) ended that.
- Rollup nodes use 0.02 cores more in the second idle phase than in the first, and latency rises with the number of
  lightly active rollups although half of the cores are free. The first has not been explained; the second is below.

## Why 1,000 rollups were slow

The claim that half of the cores were free was wrong. The processes of the "All active" row add up to 6 of that machine's 8
cores before the load generator, and their work comes in bursts after each slot. On a quiet 32-core machine the same code
has p50 518 ms and p99 555 ms with 1,000 rollups (`--time-scale 0.3`, one run).

One cost did grow with the number of rollups. A batcher asks for a channel's consumed count when the channel opens and
after each use. A rollup that has been idle for 1.25 s has no recent proof of its record, and asks a validator for a
checkpoint. For each such request the validator hashed the tree of all chains again: 12,000 hashes with 1,000 rollups,
hundreds of times a second. It now keeps the finalized tree.

Four seconds of the third phase and six of the fourth, confined to 8 cores (first and third seed) or 6 (second), one
program with the change switched:

| | Validators, cores | All nodes | p50 | p99 |
|---|---|---|---|---|
| 22c56b5 (two seeds) | 2.07, 1.90 | 4.7, 4.2 | 530, 540 | 573, 605 |
| Tree hashed for each request | 1.90, 1.74, 1.87 | 4.5, 4.0, 4.4 | 540, 546, 540 | 570, 607, 572 |
| Tree kept | 1.27, 1.22, 1.24 | 3.9, 3.6, 3.8 | 539, 546, 539 | 567, 615, 568 |

That is a third of the validators' CPU, and no latency on these faster cores. The original figures appeared only in the
two seconds of warm-up, which the table excludes, when every rollup executes its first block: p99 was 804 to 1,132 ms on
6 cores and 577 to 807 ms on 8, with either variant. The run on the slower machine was not repeated.

Two later runs on 6 cores had other work beside them, and their first seconds were worse: p99 1.3 s and 4.1 s. In a profile
of the second, page faults took half of the verifiers' CPU and over 40% of the operators' and validators'. So the slow start
seems to be the first use of memory, which is costly on a virtual machine. It was not fixed.

On all 32 cores, the later code has p50 535 ms and p99 563 ms on 3.2 cores, against 4.2 cores before (one run).

## Repeated at `10919ed`

Seven runs, each on its own VM, all passed. With one batch for each base block, latency no longer rises with the number of
rollups: p50 is 541 to 550 ms at every size, and [p99](figures-many-machines.md#many-rollups) 577 to 646 ms. For 1,000 rollups, in the
run with the least CPU steal:

| Phase | Node of one rollup | Validator | Sequencer | Operator | Verifier | Relayer |
|---|---|---|---|---|---|---|
| Idle | 0.013 / 26 | 0.20 / 143 | 0.018 / 31 | 0.037 / 26 | 0.051 / 26 | 0.022 / 26 |
| Ten busy | 0.013 / 26 | 0.29 / 1,151 | 0.093 / 394 | 0.22 / 196 | 0.22 / 628 | 0.038 / 228 |
| All active | 0.017 / 33 | 0.34 / 2,726 | 0.12 / 1,220 | 0.27 / 469 | 0.36 / 1,614 | 0.050 / 878 |
| Idle again | 0.014 / 26 | 0.21 / 146 | 0.028 / 90 | 0.060 / 40 | 0.081 / 76 | 0.025 / 26 |

What follows busy rollups is what stopped [400 of them](scaling-out.md#a-million-transactions-per-second-the-first-attempt-failed).
