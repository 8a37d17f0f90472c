# What the fixes after 8b6a3d3 cost under load

`lanvale.toml`, unchanged, on an otherwise idle 32-core AMD EPYC machine. The two programs ran alternately, each with its own load generator.
Every run passed every check.

| Program | Cross-rollup p99 (ms) | Cores | GiB |
|---|---|---|---|
| `8b6a3d3` | 582, 577, 579 | 11.6, 10.7, 10.9 | 13.8, 13.7, 13.8 |
| `f22d2c3` | 578, 580, 578 | 10.8, 11.0, 10.9 | 13.7, 13.7, 13.7 |

`cb22fed` also writes acknowledged transactions to disk. These are single runs, alternating, of builds without link-time optimization.
Every check passed.

| Workload and figure | `8b6a3d3` | `cb22fed` |
|---|---|---|
| `lanvale.toml`: p99 (ms); cores | 585; 12.3 | 581; 12.2 |
| `failover.toml`: longest stall; p99 over the failovers; p99 without a zone (ms) | 248; 684; 717 | 248; 664; 697 |
| `failover.toml`: a wiped verifier, and a wiped validator, catch up (s) | 7.1; 10.5 | 7.2; 8.8 |
| `reorg.toml`: p99 (s); CPU time of the whole run (s) | 31.9; 1,641 | 31.9; 1,886 |

`98967c8`, built the same way, ran `lanvale.toml` three times in turn with `8b6a3d3`. Its p99 was 582, 582 and 582 ms against 591, 578 and 578, on
12.0, 12.3 and 12.2 cores against 13.0, 11.4 and 11.6. Every check passed.

In the table, only the CPU time of `reorg.toml` rose, in one run during which the host also withheld more CPU. These workloads send batches over WebSocket, so they show
few of the waits that the fixes add to recovery or to ethers. Each bug's file has those.

`f8f59cb` also writes every batch to disk, and copies older blocks. In single runs, built the same way, all three workloads passed their required checks.

| Workload and figure | `f8f59cb` |
|---|---|
| `lanvale.toml`: p99 (ms); cores | 579; 11.7, against 586; 12.1 for `8b6a3d3` just before |
| `failover.toml`: longest stall; p99 over the failovers; p99 without a zone (ms) | 251; 662; 720 |
| `failover.toml`: a wiped verifier, and a wiped validator, catch up (s) | 5.9; 10.4 |
| `launch.toml`: p99 of the launch, and of other rollups (ms) | 662; 645 |
| `launch.toml`: old proofs (ms) | 18.8. The goal of 10 was already missed |

`4802778`, built the same way, ran `lanvale.toml` three times in turn with `8b6a3d3`. Every required check passed.

| Program | Cross-rollup p99 (ms) | Cores | GiB |
|---|---|---|---|
| `8b6a3d3` | 682, 581, 581 | 13.8, 12.1, 11.7 | 14.0, 13.8, 13.8 |
| `4802778` | 583, 584, 579 | 12.9, 13.1, 11.6 | 13.9, 13.9, 13.9 |

The host withheld 242 s of CPU from the first run of `8b6a3d3`, and at most 26 s from any other. The difference between the programs is within that between runs.

## Near the limit

`184a2ef` and `8b6a3d3`, in the default build, ran three times in turn on an idle 32-core AMD EPYC machine without AVX-512 IFMA, with new seeds. No audit found a violation, and every operation was served.

| Workload and figure | `8b6a3d3` | `184a2ef` |
|---|---|---|
| `lanvale.toml` at 75,000 tx/s for 30 s: cross-rollup p99 (ms) | 11,825, 654, 664 | 672, 677, 675 |
| Its cores | 24.3, 20.9, 21.7 | 21.9, 22.3, 22.2 |
| `flood.toml`: p99 of other rollups (ms; limit 1,000) | 2,991, 1,390, 1,633 | 1,453, 2,038, 1,535 |
| Its check `recovered` (s; limit 1) | 30.6, 13.2, 15.8 | 30.6, 30.6, 30.6 |
| Its cores | 22.2, 20.2, 21.3 | 22.6, 22.6, 22.3 |

The host withheld 1.1 and 0.14 cores from the first runs of `8b6a3d3`, and under 0.07 from all others. Against its other two, the fixes cost about 4% of CPU at 75,000 tx/s, and 8% in the flood.
**Both programs fail `flood.toml` on this machine, and the new one recovers later.** 30.6 s is the time of a client's fourth retry. We did not find which fix causes that.
