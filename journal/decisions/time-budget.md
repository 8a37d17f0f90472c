# Where the main job's time goes

A cross-rollup payment takes 1.04 times its limit at the reference load, and nearly all of that is the wait for base blocks. The distance from the limit is in CPU and in overload:
a transaction costs four times its estimated floor, and once the machine is overloaded by two to four times that load, the finalized rate falls to between a fifth and a third of the offered one. No speed work was done.

## Method

184a2ef, in the default build, ran `lanvale.toml` unchanged: 40 rollups, 12 million wallets and 30,000 tx/s for 60 s, audited. That is the user's full load, but no cluster was available.
**All 16 nodes were processes on one machine** with 32 Zen 5 vCPUs, so a "machine" below is a process, and the network is loopback. Seeds 4401 to 4403 passed every check.
The host withheld 0.03, 0.04 and 0.6 cores. Three figures in a cell are those three runs; one is the first run's.

| Figure | Source |
|---|---|
| Latencies | The runner's report, at the client, from the scheduled send |
| Stages | The increase of each node's `interlane_stage_seconds` and related histograms over 50 s. A percentile is its bucket's upper bound |
| Running, and waiting for a CPU | `/proc/PID/task/*/schedstat` over the same 50 s |
| Runnable, on disk, asleep | 230 samples of every thread's state, at random intervals |
| Computing, sending, files | 4 s of `perf record -a -g -e cpu-clock` in the third run, by kernel stack |

**The limit.** On each of the two chains a transaction is ordered in one base block, committed in the next, and final four later: 2 × 5 × 50 ms = 500 ms. It also arrives at a random
moment of a block. So with free computation and links the median is 525 ms, and the p99 is 549.5 ms. The base layer's parameters set this, not the hardware.
The hardware's floor is [85 µs of CPU for each transaction](figures-one-machine.md#cpu-for-each-transaction), an estimate.

## The table

| Phase | Limit | Half | 90% | 99% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| **Cross-rollup operation (ms)** | 525; p99 549.5 | **545, 544, 550** | 565, 565, 571 | **572, 572, 587** | 586, 620, 652 | They just missed a base block. See below |
| Local transaction (ms) | 275; p99 299.5 | 295, 295, 300 | 315, 315, 321 | 323, 323, 334 | 339, 371, 390 | The same |
| Admission (ms) | 0.1 | 5 | 7.5 | 7.5 | 30 | More work: the busiest rollup's operator has a mean of 4.2, the others 3.4 to 3.5 |
| A batch's oldest transaction waits (ms) | 50 | 50 | 75 | 75 | 75 | The timer: one batch in each block. The mean is 48.7 |
| Storage certificate (ms) | 1 to 2 | 5 | 7.5 | 15 | 20 | Disk: a sync takes 2.3, and 7.5 at its p99. The four storage nodes are equal |
| Slot (ms) | 0 | 5 | 10 | 15 | 15 | The leader's timer |
| Consensus on a base block (ms) | | 10 | 15 | 20 | 30 | Waiting for other validators. Building takes 1.3, verifying 0.9, and a vote's sync 0.6 |
| Execution of a block (ms) | | 3 | 5 | 10 | 30 | More work: verifiers run all rollups and have a mean of 2.9, operators 1.4 to 2.2 |
| Attestation (ms) | | 1 | 3 | 5 | 30 | Not established. The three verifiers are equal |
| Inclusion of the commitment (ms) | The rest of a block | 50 | 50 | 75 | 75 | Waiting for the next base block. The mean is 45 |
| Finality (ms) | 200 | 200 | 250 | 250 | 250 | Four base blocks. The mean is 200.0 |
| Relay, during the first finality wait (ms) | 0 | 3 | 7.5 | 10 | 20 | Not on the critical path |
| Start of the 16 nodes, until ready (s) | | 1.2, 0.6, 0.8 | 5.0, 3.2, 3.5 | | 5.1, 3.3, 3.6 | More work: each verifier loads all 12 million wallets |
| Audit of 2.1 million operations, one process (s) | | | | | 10.7, 10.7, 13.8 | |

**The long tail** from 90% to the last is 21, 55 and 81 ms. The spread of arrivals over a block explains all 20 ms from the median to 90%, and 4.5 of the 7 ms from there to 99%.
In the first run no second had a p99 above 578 ms. The second run had two such seconds in a row, at 608 and 604 ms, and its slowest sync took over 30 ms; we did not show that they coincide.
The third had seven seconds of 590 ms or more, and the host's 0.6 cores.

### What the nodes were doing

The load is steady, so this covers all operations, not only the first 90%.

| Role | Cores | Some thread runnable | Only on disk | Asleep | Of its CPU: computing | Sending and receiving | Files | Wake-ups and other kernel | Threads waiting for a CPU |
|---|---|---|---|---|---|---|---|---|---|
| 4 operators | 4.2 | 50 to 79% | 0% | 21 to 50% | 76% | 5% | 4% | 15% | 3.7 |
| 3 verifiers | 3.9 | 49 to 50% | 0 to 1% | 50 to 51% | 84% | 2% | 5% | 9% | 3.3 |
| 4 validators with storage | 1.7 | 28 to 40% | 1 to 2% | 58 to 71% | 61% | 7% | 17% | 15% | 0.7 |
| 3 sequencers | 0.6 | 18 to 20% | 0% | 80 to 82% | 68% | 24% | 0% | 8% | 0.2 |
| 2 relayers | 0.15 | 7 to 10% | 0% | 90 to 93% | 82% | 12% | 0% | 6% | 0.1 |

The nodes used 10.5, 10.6 and 13.1 cores, or 351, 353 and 436 µs for each transaction. They sent 137 MB/s, and wrote 131 MB/s with 1,250 flushes a second, which kept the disk busy a third of the time.
By the stage timers, a sleeping node waits for the next base block. The 20 ms above the limit are about the sum of the means of admission, certificate, slot and consensus, 21.7 ms.

7.9 threads waited for a CPU on average **while 20 vCPUs were idle**. That fits [the earlier finding](throughput.md#what-limits-the-rate) that all nodes get their work at the same moment of a block.

## Past the limit

One run each. **The host withheld 8 to 13 of the 32 vCPUs during these runs**, so these show how the system fails, and not at which rate. Every run failed its latency check, and no audit found a violation.

| Workload | Offered tx/s | Finalized tx/s | Withheld; other work (cores) | Peak GiB | Result |
|---|---|---|---|---|---|
| `lanvale.toml` × 2, for 30 s | 60,000 | 19,200 | 8.9; 3.7 | 19.7 | 47% served within the drain |
| × 3, for 60 s | 90,000 | 27,700 | 8.1 | 25.5 | 20.7 million retries for 6.3 million operations |
| × 4, for 30 s | 120,000 | 22,900 | 9.9 | 25.2 | 30% served within the drain |
| × 4, for 15 s, with a drain of 300 s | 120,000 | 29,300 | 9.7 | 22.1 | **Every operation resolved**, and every admitted transaction was finalized. p50 31 s, p99 65 s |
| `rush.toml` | 39,000 | 22,100 | 9.4 | 26.8 | 73% served; other rollups were overloaded too |
| `flood.toml` | 44,000 | 32,300 | 13.3 | 18.1 | Other rollups had a p99 of 3.8 s. 59 operations outlasted the drain |
| Wallet mode, for 30 s | 30,000 | 2,200 | 8.6; 2.4 | 14.0 | The generator ran out of descriptors. The runner's own check gave a false alarm, [WRONG-60](../bugs/WRONG-60-runner-false-violation.md) |

On another machine, without IFMA and with under 0.04 cores withheld, the same code [held 75,000 tx/s](cost-of-the-fixes.md#near-the-limit) at a p99 of 672 to 677 ms, and failed `flood.toml` too.

At three times the load, operators and verifiers were runnable in 99 to 100% of the samples. Each verifier had 15 threads waiting for a CPU. Clients retry at the next endpoint, so the verifiers used 10.7 cores
and the operators 5.2, where they are equal at the reference load. A block then waited 1.1 to 1.9 s for its execution on a verifier, and 0.06 to 0.25 s on an operator. A commitment needs two verifiers.

In the run with the long drain, nothing was finalized for 12 s while 577,000 refused operations waited for their clients' fifth retry, 62 s after the send. So that p99 is the clients' backoff, not a backlog.

## What stands in the way

| Aim | Obstacle | Measurement |
|---|---|---|
| A shorter wait | The base layer's block time and depth. Nothing else can gain more than 4% | 545 ms against 525 |
| CPU within twice the floor | A flat profile | 351 µs against 85. No leaf function of the product has more than 0.35 of 12.4 cores |
| A rate that holds in overload | Retries put admission on the verifiers, where it competes with execution | The rows above |

The last is the hard case, and [KNOWN-14](../bugs/KNOWN-14-missed-latencies.md) lists it. Any work on it needs a host that withholds no CPU.
