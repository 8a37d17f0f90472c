# What the fixes after 8b6a3d3 cost under load

`lanvale.toml`, unchanged, on an otherwise idle 32-core AMD EPYC machine. The two programs ran alternately, each with its own load generator.
Every run passed every check.

| Program | Cross-rollup p99 (ms) | Cores | GiB |
|---|---|---|---|
| `8b6a3d3` | 582, 577, 579 | 11.6, 10.7, 10.9 | 13.8, 13.7, 13.8 |
| `f22d2c3` | 578, 580, 578 | 10.8, 11.0, 10.9 | 13.7, 13.7, 13.7 |

The difference is within the spread of the runs. This workload has no faults and sends batches over WebSocket, so it shows
none of the waits that the fixes add to recovery or to ethers. Each bug's file has those.
