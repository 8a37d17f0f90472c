# Figures of earlier versions on many machines

These are the measurements on many machines that the manual listed up to commit `c2379b15`, which is what "today" means below.
[The manual](../../docs/reference/performance.md) has the current ones.

## Method

The load is [`workloads/scale.toml`](../../workloads/scale.toml), run as in [benchmarking](../../docs/reference/benchmarking.md#several-machines):
the reference mix, 8% cross-rollup, on 40 rollups. One rollup has 10% of the traffic, 4 have 5% each, 15 have 3% and 20
have 1.25%. Unless stated, a figure is from **one run** of commit `10919ed`, with 10 s of warm-up and 60 s of open-loop load.
Latencies are cross-rollup, and their floor is 500 ms.

The machines are virtual, with 8 AMD EPYC cores and 32 GiB, 2 to 3 ms apart. Their speeds differ, their tunnelled network takes
0.5 to 1 core of each, and the hypervisor took up to a quarter of a server's CPU time. Two to five client machines are extra.

[`deploy/layouts/benchmarks/`](../../deploy/layouts/benchmarks) has each layout of this page, with its counts of nodes; which machine has a given small node can differ from the run.
Each machine has an operator and a verifier. Four also have a validator, and a lower `capacity`.

| Machines | Wallets | Storage nodes | Sequencers | Relayers | `capacity` beside a validator |
|---|---|---|---|---|---|
| 6 | 12.5 million | 4 | 6 | 2 | 0.88 |
| 12 | 25 million | 12 | 9 | 2 | 0.75 |
| 24 | 50 million | 20 | 20 | 4 | 0.7 |

## One region

Commit `b91e7d29` alternated with `639ee01` on 24 machines, unaudited. **The hypervisor took 3.5 to 4.3 cores of the worst machine in each run**, and the operator there set the p99.
[The journal](twenty-four-machines.md) has the time budget and a profile.

| Offered tx/s | p50; p99 (ms) | Of `639ee01` | CPU for a transaction (µs) | Bytes sent for it |
|---|---|---|---|---|
| **180,000** | 616; 798 | 586; 711 | 353 | 5,170 |
| 240,000 | 730; 2,373 | 772; 2,662 | 326 | 5,000 |
| 600,000 | 437,000 tx/s finalized | | 252 | 4,680 |

On six machines, 10,000 tx/s from [HTTP wallets](../../docs/reference/benchmarking.md#wallet-mode) had a p99 of 654 and 988 ms in two runs, without a refusal. At 15,000 the busiest rollup collapsed after 42 s.

### Adding machines

These earlier runs lost at most 2 cores of a machine. In every run, every operation was served and resolved, and the audit was clean.

| Machines | tx/s | p50 (ms) | p99 (ms) |
|---|---|---|---|
| 6 | **66,000** | 667 | 834 |
| 6 | 72,000 | 682 | 2,696 |
| 12 | **140,000** | 617 | 740 |
| 12 | 150,000 | 642 | 1,061 |
| 24, three seeds | **300,000** | 691, 657, 651 | 841, 786, 806 |
| 24, commit `61b796a` | **300,000** | 656 | 809 |

Four times the machines carry 4.5 times the load at a p99 under 1 s. No higher rate was tried on 24.

At every size the bottleneck is the CPU of operators and verifiers, 0.32 to 0.38 ms for the four executions of a transaction.
Nodes start to refuse transactions once the busiest machine averages about 6.8 cores.

| Mean cores | 6 machines | 12 | 24 |
|---|---|---|---|
| Operator and verifier of one machine | 4.1 | 4.0 | 4.0 |
| Validator | 0.5 | 0.6 | 0.8 |
| Sequencer | 0.25 | 0.28 | 0.29 |
| Storage node | 0.23 | 0.14 | 0.17 |
| Relayer | 0.20 | 0.25 | 0.25 |

On 24 machines, one without a validator receives about 50 MB/s, sends as much, and writes 45 MB/s to its disk.

## A million transactions per second

[`workloads/million.toml`](../../workloads/million.toml) ran on 100 machines with 14 clients, at commit `c2baeea`. It has the same mix
and skew on 400 rollups, and 20 million wallets. The rate rises for 6 s, and stays at **1,000,000 tx/s for 30 s**.

The validators' work follows the number of rollups that change in a block, so **blocks take 200 ms, and the floor is 2,000 ms**.
Clients resend after 8 s. The nodes have `sequencer.batch_interval_ms = 200` and `sequencer.slot_interval_ms = 50`.

| Machines | Nodes | Mean cores of a machine |
|---|---|---|
| 4 | A validator; three also have a leading sequencer | 2.2 to 3.1 |
| 96 | An operator, a verifier, and one of 32 storage nodes, 32 batchers and 32 relayers | 4.3; at most 5.5 |

| Latency (ms) | p50 | p90 | p99 |
|---|---|---|---|
| Cross-rollup | 2,296 | 2,528 | 4,246 |
| Local | 1,292 | 1,404 | 1,585 |

All 35.4 million operations were served without a retry, and the audit was clean. The cross-rollup p99 comes from four seconds in
which the relayers were saturated, at the time of their first sample of all channels. In the other seconds it was at most 3,000 ms.
No higher rate was tried.

## Loss of a machine

At 240,000 tx/s on 24 machines, for 45 s, the sequencer leader's machine was destroyed at 20 s, with its operator, verifier
and storage node. The longest stall was 247 ms, and the p99 of the next 10 s was 741 ms. The slowest payment of the run took
2,226 ms. Every operation was served, and the audit was clean.

## Regions

Set [`round_trip_ms`](../../docs/reference/protocol.md#leader-terms) to keep 50 ms blocks. These are p99 latencies at 30,000 tx/s, with simulated distances. Three regions have round trips of 80, 100 and 140 ms.

| Workload | Machines | Healthy (ms) | With faults (ms) |
|---|---|---|---|
| `three-regions.toml`: seven validators; three runs | One of 32 cores | 1,078 to 1,086 | 1,395 to 1,513 with one dead |
| `five-regions.toml`: ten validators; one run | One of 32 cores | | 1,732 to 3,640 around a region's loss, with a stall of at most 1,007 |
| `forty-validators.toml`: 14, 13 and 13 validators, HTTP wallets; one run | 74 virtual ones | 1,300 | 1,403 with one dead; 1,631 with 13 |
| The same with batching clients and a new validator epoch; one run | 74 virtual ones | 1,225 | 1,798 with one paused for 80% of the time |

Forty validators meet their workload's bounds of 1,400, 1,600 and 2,000 ms, and **miss 1,600 with a slow one**. The hosts withheld 0.2 to 0.3 of a validator's four cores on average, and up to 3.6 of a rollup host's six.
Each validator sent 100 to 115 kB a block on average. The one that received all ledger transactions sent up to 208, and 244 in another run, so spread those clients. [The time budget](time-budget-regions.md) has the method.

The run below is on separate machines, without `round_trip_ms`.

The 24 machines are in three regions of 8, with round trips of 80, 100 and 140 ms. Four hold only the validators and the
leading sequencers. The block time is 200 ms, so that one block interval covers the longest round trip, and the floor is
2,000 ms. Clients reach every endpoint without added delay.

The first region holds two of the four validators and two nodes of each of the three storage groups. Each region has one
verifier of every rollup. This placement survives the loss of either other region, and halts without the first; see
[zones](../../docs/reference/placement.md#quorums). At 46 s, the most distant region was cut off from the others and from the clients.

| Seconds at 150,000 tx/s | p99 (ms) | Ratio to the floor |
|---|---|---|
| 0 to 40, all regions | 2,788 | 1.39 |
| 40 to 55, the loss | 6,200 | 3.1 |
| 55 to 80, two regions | 2,690 | 1.35 |

The longest stall was 398 ms. Every operation was served, and the audit was clean.

## Changes under load

`lanvale.toml` ran at 30,000 tx/s for 10 minutes with default settings, once in each of two layouts. One
shares 6 machines, with 4 more for new nodes. The other gives each node a machine of 4 or 8 cores. In each, all 18.9 million
operations were served **without a refusal or a retry**, and the audit was clean.

A cell has the other rollups' p99, then that of their worst second, in ms. A row with several events has the highest of each.

| Event | Ready after (s) | Shared machines (`61b796a`) | One node per machine (`c2baeea`) |
|---|---|---|---|
| None, before the first | | 631, 643 | 589, 630 |
| Restart each of 2 relayers | 0.2 | 626, 638 | 590, 596 |
| Restart each of 3 sequencers | 0.1 to 0.2 | 636, 674 | 608, 669 |
| Restart each of 4 validators | 0.8 to 1.3 | 634, 647 | 596, 637 |
| Restart each of 3 verifiers | 15 to 30 | 634, 684 | 623, 729 |
| Restart each of 3 operators | 6 to 11 | 619, 632 | 617, 854 |
| Add a rollup | | 611, 624 | 608, 630 |
| Add an asset, and deposit it to that rollup | | 591, 600 | 610, 630 |
| Replace a sequencer's key | 0.2 | 601, 622 | 614, 640 |
| Replace a verifier's key | 30 to 43 | 644, 966 | 624, 667 |
| Move the busiest rollup's operator | 11 to 14 | 640, 834 | 620, 688 |
| Move its three verifiers at once | 11 to 23 | 630, 663 | 630, 961 |
| None, after the last | | 637, 690 | 631, 645 |

An event's window starts 1 s before it, and lasts 10 to 72 s. Only the rows of operators and moves leave out any rollups. With
those included, no payment on the shared machines took more than 1,010 ms.

A third run, on the shared machines, upgraded each node from release 0.2.0 in turn. Every operation was served, and the audit was
clean. The first three validators' restarts raised the p99 to at most 935 ms. Stopping the busiest operator made its own clients
retry, with a p99 of up to 2.3 s for three seconds.

## An hour

[`hour.toml`](../../workloads/hour.toml) first ran at commit `b91e7d29`, on 29 servers of 2 to 6 cores. It had a retention of five minutes, an archive, a continuous audit, and 512 MiB of
[state memory](../../docs/operating/sizing.md#state) on each node. The page cache held the states' files. [The journal](one-hour.md) has the details, and a later run that passed.

The p99 was **752 ms in the first ten minutes and 748 in the last**. A replay of all 111 million transactions agreed with every balance that the clients expected, and the continuous audit found no violation.
**The workload did not pass.** Clients gave up 0.11% of the operations, all in the overload. The clocks also drifted up to 144 ms apart, beyond the 100 ms that the check of early finality allows, and that check failed.

| Event | Ready after (s) | Highest p99 of 2 s (ms) |
|---|---|---|
| Power loss of one machine | 3 to 4 | 1,757 |
| Power loss of all servers | 2 to 6 | 7,060 |
| An empty disk: a rollup node; a validator; a storage node | 4 to 7; 21; 69 | 1,436 |
| A validator is replaced | | 703 |
| A restart of each host in turn | 2 to 6 | 1,460 |
| 120,000 tx/s for 30 s | | 126,736, on the busiest rollup |

| MiB in minutes | 10-20 | 20-30 | 50-60 |
|---|---|---|---|
| Memory: the busiest operator | 1,031 | 1,096 | 1,084 |
| Memory: a verifier of a quarter of the load | 894 | 932 | 1,024 |
| Memory: a validator, which was still growing | 301 | 356 | 415 |
| History: a verifier of the busiest rollup | 1,109 | 1,077 | 1,090 |
| History: its storage node | 861 | 876 | 855 |
| History: a validator | 416 | 420 | 416 |
| Live state: that verifier | 397 | 475 | 574 |

These rates give a year of the reference load, with a retention of seven days and one archive:

| | Bytes for each transaction | One copy, a day | All copies after a year |
|---|---|---|---|
| Archive | 181 | 469 GB | 171 TB |
| Batches | 188 | 487 GB | 15 TB |
| Rollups' history | 235 | 609 GB | 17 TB |
| Base blocks and consensus | 35 | 91 GB | 3 TB |
| Live state, if it keeps growing | 10.5 | 27 GB | 89 TB |

Such growth also takes 1.8 GB more memory each day on a verifier of all rollups. [`new_key_gas`](../../docs/reference/fees.md#parameters) prices it.

## Many rollups

[`workloads/many-rollups.toml`](../../workloads/many-rollups.toml) offers up to 1,000 tx/s, with all nodes on one machine.

| Rollups | p99 of each run (ms) | Memory (GiB) | Idle validator: received kB/s | Idle verifier of all rollups: cores |
|---|---|---|---|---|
| 40 | 598, 619 | 3.5 | 142 | 0.02 |
| 400 | 577, 634 | 4.1 | 142 | 0.03 |
| 1,000 | 584, 602, 646 | 5.4 | 142 | 0.05 |

A node of an idle rollup receives 26 kB/s and uses about 0.015 cores, however many other rollups exist or are busy.

Hundreds of busy rollups need [longer blocks](#a-million-transactions-per-second) than 50 ms.
