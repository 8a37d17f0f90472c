# The time budget with the state on disk

Did the state on disk, the mempool crate, an hour of old state and validator epochs slow the main job?

## The reference load

`lanvale.toml --time-scale 0.5 --skip-audit`, three alternating runs of each commit on an idle machine with 32 AMD EPYC vCPUs, with the default build.

| Measure | `639ee01` | `4dd1833` | Change of the median |
|---|---|---|---|
| Cross-rollup p50, ms | 552, 551, 550 | 551, 550, 550 | -0.2% |
| Cross-rollup p99, ms | 588, 581, 579 | 582, 580, 580 | -0.2% |
| Cores of all nodes | 11.99, 11.68, 11.05 | 12.11, 11.52, 11.75 | +0.6% |
| Of those, operators | 5.06, 4.99, 4.70 | 5.05, 4.81, 4.91 | -1.6% |
| Of those, verifiers | 4.51, 4.34, 4.12 | 4.73, 4.46, 4.56 | +5.1% |
| Peak memory, GiB | 13.26, 13.12, 13.12 | 13.59, 13.87, 13.80 | +5.2% |

The total's change is within the spread of the runs. Verifiers took more in each pair. The four changes were not measured separately.
The limit for the mean is 525 ms: two finality waits, and half a block for the first inclusion.

## Stages

One run of `rush.toml --rate-scale 0.75 --skip-audit` at commit `6bd7eca`, without LTO, on an idle machine with IFMA: 29,400 tx/s, with bursts above 40,000.
Its cross-rollup p50 was 562 ms and its p99 776, on 14.3 cores. The last column is the earlier release under the steady reference load, so it is only a guide.

| Stage | Mean, ms | `lanvale.toml` before |
|---|---|---|
| Admission | 3.8 | 3.7 |
| Batch | 49.1 | 48.7 |
| Certificate | 6.1 | 6.6 |
| Slot | 6.2 | 5.5 |
| Execution | 3.9 | 2.9 |
| Attestation | 1.6 | 1.0 |
| Inclusion | 41.7 | 40.8 |
| Finality | 200.1 | 200.0 |
| Relay | 4.9 | 2.7 |

With the state in the cache, the wait for a batch and for inclusion remain the only large terms above the floor.
[Without the page cache](state-in-nodes.md#where-the-time-goes-without-the-page-cache), execution dominates.

## Ten minutes of a growing state

One run of `growing-state.toml --skip-audit` at commit `c9903af`, without LTO, finalized 29,998 tx/s on 12.1 cores and 12.1 GiB, and served everything.
**It failed its p99: 1,378 ms against 1,000,** and its goal for the worst second, 2,215 against 1,500. The median was 558 ms.

| Restart | Seconds until it has caught up | Limit |
|---|---|---|
| A verifier, early | 3.8 | 10 |
| A verifier, after 13 million transactions | 4.8 | 10 |
| A validator | 1.1 | 5 |
| A verifier with an empty disk | 22.1 | 30 |

Every two-second interval with a p99 above 1,000 ms lies between 124 and 174 s, when no fault was active. The last seven minutes had none, so the state's size alone
is not the cause, which is unknown. The nodes also took 46 s to become ready. The run began just after a full test run and the deletion of
about 12 GB, so a busy disk is one suspect, and a checkpoint or snapshot of the nodes is another. Repeat it with the disk's latency recorded.
