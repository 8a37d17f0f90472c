# The time budget of 639ee01 on 24 machines

This is the starting point for the target of years of load, 40 members across regions, and any overload. A model ran and analysed it. **Each figure is from one run.**
[time-budget.md](time-budget.md) has the same commit on one machine.

## Questions

One machine could not answer these.

| Question | Answer |
|---|---|
| Where does the time go at 300,000 tx/s? | p50 705 ms, p99 2,699 ms. Machines are 57% busy. The tail is operators that are short of CPU |
| What stops a higher rate? | CPU. A p99 under 1 s held only up to 240,000 tx/s, in one of three runs at that rate. The most finalized was 446,000 |
| Does overload collapse? | Not at 480,000. At 800,000 the rate falls to 339,000. Neither had recovered when its run ended |
| Do 30,000 tx/s from HTTP wallets hold? | Not here. The load generator and the tunnels saturate first, so the nodes' limit is unknown |
| Which block time suits three regions? | 50 ms: blocks come every 86 ms, and the median is 1 s lower than with 200 ms |

## Method

The virtual machines' speeds differ, and their network is tunnelled. 24 servers and 6 clients had 8 AMD EPYC cores with IFMA and 32 GiB each, at least 2 ms apart. The layouts follow `figures-many-machines.md`, and
the seeds are new. Runs used `--skip-audit`, except the two marked as audited. Scripts sampled `/proc` every second and the nodes' metrics every two.

**The hypervisor withheld 0.8 to 1.7 cores of the mean server, and 2.3 to 4.9 of the worst** ("steal"). The worst machine changed within minutes.
`figures-many-machines.md` had at most 2 cores of steal, so these runs can neither confirm nor refute its p99 of about 800 ms. They show what a machine that is short of CPU ("starved") does to the system.
Identical work took 9.6 to 15.2 s on different servers. We replaced seven machines after high steal, without a gain.

## 300,000 tx/s

`scale.toml` ran for 60 s, **audited**. All 21.0 million operations were served, with no violation.

| Cross-rollup latency (ms) | p50 | p90 | p99 | Max |
|---|---|---|---|---|
| Measured | **705** | **981** | **2,699** | **3,437** |
| Least on this hardware, estimated | 539 | 559 | 564 | 564 |

The estimate adds two finality waits (500 ms), arrival at a random moment of a block (0 to 50), twelve one-way hops of 1 ms, and two syncs of 1 ms.
Seven hops lead from the client to the attestation at a validator, three are consensus, and two return to the client. The rest fits within the waits.

Stages are timed per batch or block. Their percentiles are bucket bounds.

| Stage (ms) | Mean | p50 | p99 | Mean on the median machine | On the 90th percentile | On the worst |
|---|---|---|---|---|---|---|
| Admission, operators | 7.2 | 5 | 75 | 5.1 | 14 | 25 |
| Batch, oldest transaction | 45 | 50 | 75 | 45 | 47 | 47 |
| Storage certificate | 24 | 30 | 75 | 23 | 33 | 36 |
| Slot, one leader | 9.5 | 10 | 30 | | | |
| **Execution, operators** | 24 | 5 | **1,000** | 5.6 | **92** | **149** |
| Execution, verifiers | 10 | 5 | 150 | 5.0 | 21 | 72 |
| Attestation | 8.1 | 5 | 75 | 5.4 | 19 | 24 |
| Inclusion, seen by verifiers | 72 | 75 | 200 | 71 | 75 | 75 |
| Consensus, within inclusion | 30 | 30 | 200 | 26 | 48 | 48 |
| Finality | 208 | 250 | 500 | 208 | 208 | 208 |
| Relay, during finality | 22 | 20 | 150 | 22 | 29 | 29 |

The busy time of `/proc/stat` is divided by 4 s of `perf` on every server, late in the warm-up, which may have slowed the first second.

| A server's time | Cores | Share | µs per transaction, all servers |
|---|---|---|---|
| Computing | 2.85 | 36% | 226 |
| Sending and receiving; the tunnel process has 0.41 cores of it | 0.69 | 9% | 55 |
| Files | 0.24 | 3% | 19 |
| Wake-ups | 0.40 | 5% | 32 |
| Page faults and other kernel work | 0.36 | 4% | 29 |
| Waiting for the hypervisor | 1.03 | 13% | |
| Waiting for the disk | 0.06 | 1% | |
| Idle | 2.29 | 29% | |

| By server | Median | 90th percentile | Highest | Per transaction, all servers |
|---|---|---|---|---|
| Threads waiting for a core (`schedstat`) | 4.3 | 10.1 | 11.6 | 431 µs |
| Steal (cores) | 1.0 | 2.4 | 2.7 | 82 µs |
| Sent (MB/s) | 61 | 77 | 90 | 4,280 bytes: 1,540 from sequencers to rollup nodes, 1,140 to storage |
| Written (MB/s) | 51 | 56 | 57 | 3,910 bytes |
| Disk busy | 17% | 29% | 30% | |

Threads wait longer for a core than they run (431 against 361 µs), although cores are idle at other moments.

### Why the last were last

**Slower machines, together with more work.** No node failed. 31 rollups had a local p99 of 600 to 691 ms, and the busiest one 1,051.
The other eight, at 1,274 to 2,801 ms, belonged to four operators:

| Host | Why | Its operator's execution stage, means of 10 s |
|---|---|---|
| 20 | 9% of the traffic, beside a relayer that placement does not count | 13 ms at 0.3 cores of steal; 535 ms at 2.3 |
| 12 | 9% of the traffic | 403 ms at 2.0 cores of steal; 5 ms at 0.2 |
| 1 | 2.4 cores of steal, beside a validator | 10 to 209 ms |
| 8 | 2.7 cores of steal | 29 to 59 ms |

The p99 is the median plus the client's 2 s retry interval. That suggests that those transactions stay at the slow operator until the client resends them elsewhere.

## Other rates

Except in the run above, relayers' hosts had a `capacity` of 0.75. In runs marked with †, the machines with the most recent steal were the clients.

| Offered tx/s | Seconds | Finalized tx/s | p50; p99 (ms) | Busy cores, mean | Steal: mean; worst | Note |
|---|---|---|---|---|---|---|
| 180,000 | 60 | all | 620; 2,325 | 3.2 | 1.5; 4.9 | |
| 240,000 | 60 | all | 674; 2,675 | 3.8 | 1.5; 4.4 | |
| 240,000 | 60 | all | 687; 2,062 | 3.7 | 1.4; 4.8 | |
| **240,000**† | 60 | all | **644; 900** | 3.6 | 1.0; 4.9 | No retry. The worst machine operated no rollup |
| 300,000 | 40 | all | 730; 3,066 | 4.2 | 1.5; 4.3 | |
| 300,000† | 60 | all | 1,034; 2,387 | 4.1 | 1.3; 4.5 | Two starved validators; blocks every 75 ms |
| 400,000 | 30 | all | 874; 4,275 | 5.2 | 1.3; 3.9 | |
| 480,000† | 30 | **446,000** | 1,553; 24,218 in its last 10 s | 5.6 | 0.8; 2.3 | Then 192,000 for 40 s |
| 800,000 | 25 | **339,000** in its last 20 s | 33,920; unserved, in its last 10 s | 6.2 | 1.0; 4.4 | Then 200,000 for 80 s. Two starved validators |

After 480,000, the median was under 700 ms within 3 s, and every operation was served. But the p99 of each following 10 s was 24.6, 18.1, 7.9 and 6.4 s.
After 800,000, the median was still 2 to 3 s after 80 s, and 4% were unserved after a drain of 20 s. The generator lagged by up to 1.7 and 0.7 s in these runs.

## HTTP wallets

`lanvale.toml` ran for 30 s in wallet mode. We raised `rpc.max_queries_per_second` to 1,000,000. Clients had `tcp_tw_reuse=1`,
`tcp_max_tw_buckets=2048` and 16,384 local ports. Each process had 20,000 descriptors.

| Skew | Servers; clients | Offered tx/s | Finalized tx/s | Served | p50; p99 (ms) | What saturated |
|---|---|---|---|---|---|---|
| Its own | 6; 6 | 10,000 | 10,000 | 100% | 646; 2,178 | Some operators' connection limit |
| Its own | 6; 6 | 15,000 | 8,600 | 54% | 3,931; unserved | The busiest rollup's client, at 7,500 payments/s, then both tunnels |
| Its own | 6; 6 | 30,000 | 4,500 | 9% | unserved | The same client within 4 s, and other clients too |
| That of `scale.toml` | 12; 6 | 30,000 | 27,100 | 85% | 721; unserved | One client |
| That of `scale.toml` | 12; 12 | 30,000 | 28,000 | 94% | 993; unserved | Connection limits; servers' tunnels, at up to 0.96 of their one core |

We therefore did not run 60,000. One exploratory ramp, beside an audit, is left out. The busiest operator took 2.4 cores for 5,000 payments a second, 1.45 of them on connection threads, and 15 packets for each payment.

## Three regions

120,000 tx/s ran for 40 s, with round trips of 80, 100 and 140 ms. Clients had no added delay, and resent after 8 s. Following `docs/reference/configuration.md`, we set
`timeout_margin_ms` to 300, `silence_timeout_ms` to 500 and `censorship_timeout_ms` to 1,000. Two validators lost 2.4 to 4.9 cores. Every operation was served.

| Block time (ms) | Achieved interval | Consensus | p50 | p99 |
|---|---|---|---|---|
| 200 | 201 | 144 | 2,743 | 3,414 |
| 100 | 118 | 130 | 2,012 | 2,538 |
| **50** | **86** | 125 | **1,738** | **2,387** |

| Stage with 50 ms blocks (ms) | Mean | p50 | p99 | Mean on the median machine | On the 90th percentile | On the worst |
|---|---|---|---|---|---|---|
| Admission | 4.3 | 5 | 15 | 4.0 | 5.0 | 5.7 |
| Batch | 47 | 50 | 75 | 48 | 48 | 49 |
| Storage certificate | 103 | 150 | 200 | 99 | 115 | 124 |
| Slot | 20 | 20 | 100 | | | |
| Execution, verifiers | 9.8 | 2 | 100 | 6.5 | 19 | 21 |
| Attestation | 3.6 | 2 | 50 | 3.1 | 5.6 | 6.8 |
| Inclusion | 283 | 300 | 500 | 294 | 305 | 311 |
| Finality | 345 | 500 | 1,000 | 345 | 346 | 347 |
| Relay | 23 | 10 | 200 | 22 | 38 | 38 |

## Power loss

At 192,000 tx/s, **audited**, the busiest machine of the preceding run lost power at 15 s, and restarted at 21 s. It had no validator. Its storage node was ready after
4 s, its verifier after 7 s and its operator after 12 s. All 14.4 million operations were served, with no violation. The slowest cross-rollup payment took 2,356 ms.

| Seconds | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | 60-70 |
|---|---|---|---|---|---|---|---|
| p99 (ms) | 911 | 1,190 | 817 | 758 | 789 | 805 | 816 |

## Bottlenecks, in order

1. **A slow operator is worse than a dead one.** At 180,000 tx/s, the nine rollups whose operator's machine had about 2 idle cores or fewer had local p99s of 1.0 to 2.4 s.
   The other 31 had at most 729 ms. A verifier that was 5 s behind left the p99 at 900 ms, and the power loss raised it to 1,190 ms for 10 s.
   The generator keeps to one endpoint; we did not measure the SDKs, which use two.
2. **Overload outlasts its cause.** After 480,000, the busiest rollup's operator refused 47,000, 40,000 and 13,000 submissions a second as `predecessor_refused` in the last three 10 s windows,
   with over 2 cores idle. Its load was then 19,200 tx/s. At 800,000, clients sent 78 million retries for 38 million operations, and the verifiers' RPC and query threads went from 1 core to 16.
   Nodes also refused 8,140 valid submissions for good; the logged example was `nonce too high`.
3. **Two starved validators slow every rollup.** With one, at 240,000 tx/s, blocks came every 51 ms. With two, at 300,000, they came every 75 ms, and every rollup's local p99 exceeded 1.3 s. Each shared its machine with a verifier.
4. **CPU.** From 180,000 to 446,000 tx/s, the cost fits 1.6 cores per server plus 210 µs per transaction. At 300,000, verifiers take 141 µs and operators 107, and I/O threads have a third of that.
   Relayers submitted 51,000 entries a second for 26,000 messages and returns. Disks and bandwidth were far from busy.
5. **The generator cannot offer the wallet load across machines.** One client sends all of a rollup's operations from one address. Near 15,000 connections its wallet processes saturate, mostly in the kernel,
   probably searching for ports, and the operator falls to 0.3 cores. Dividing a rollup's senders among clients would help. Idle connections also fill a node's 14,800, so even at 10,000 tx/s, 14% of `eth_fillTransaction` calls got -32005.
6. **Across regions, inclusion and finality take 630 ms on each chain,** and the certificate another 100. The documented 200 ms blocks add 1 s to the median.

## What follows from it

| Bottleneck | Kind | Response |
|---|---|---|
| 1, 3 | The tail: a slow machine | Move a slow operator's clients to other nodes, and keep validators ahead of their hosts' other work |
| 2 | Coordination: retries and refusals feed each other | One owner of pending transactions, which queues or refuses before it spends CPU |
| 4 | Busy machines | Less work for each transaction, once the state engine and the pool are replaced |
| 5 | The load generator, and idle connections | Divide a rollup's wallets among clients, and evict idle connections |
| 6 | Waiting for round trips | Leader terms, which an existing network can adopt only at an epoch's boundary |
