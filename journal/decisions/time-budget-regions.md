# The time budget of 40 validators in three regions

A model ran and analysed this. **Each figure is from one run**, on virtual machines whose hosts have other tenants.

## Method

`forty-validators.toml` at 30,000 tx/s for 90 s: 14, 13 and 13 validators, round trips of 80, 100 and 140 ms, 50 ms blocks and terms of 16 views. One validator stops at 30 s, and 12 more at 60 s; they were paused, not killed.
The 40 validators, 7 storage nodes and 18 clients had 4 AMD EPYC cores each, and the 24 rollup hosts and 3 sequencers had 6. Their network is tunnelled. No machine was left out.

The build had LTO, [grouped syncs](vote-syncs.md), [CUBIC](congestion-control.md), and changes to the path of wallets' requests that were not yet merged. An earlier run from wallets, without those and with BBR and smaller machines, saturated the rollup hosts and had a p50 of 2.4 s.

## Latency

The clients were HTTP wallets. Every operation was served, and the audit was clean.

| | Healthy | One dead | 13 dead |
|---|---|---|---|
| **Cross-rollup p99 (ms)** | **1,300** | **1,403** | **1,631** |
| Required; goal | 1,400; 1,050 | 1,600 | 2,000; 1,500 |
| Block interval (ms) | 50.4 | 52.9 | 59.6 |
| Cores withheld from a validator ("steal"): mean, worst | 0.23, 1.21 | 0.30, 1.22 | 0.25, 0.98 |
| From a rollup host | 0.90, 3.56 | 0.72, 2.74 | 0.63, 2.21 |

The healthy p50 was 1,069 ms, **1.35 times the limit** of 792. Over the whole run the p50, p90, p99 and maximum were 1,154, 1,371, 1,578 and 1,835.
The bounds held although the worst rollup hosts lost over two cores. The run does not show how much faster dedicated machines are.

| Other runs on the same machines, with batching clients (ms) | Healthy | One dead | 13 dead |
|---|---|---|---|
| Terms of 16, unaudited: p50 | 1,040 | 1,121 | 1,238 |
| Its highest p99 of one client in 2 s | 1,264 | 1,432 | 1,764 |
| Terms of 8: p99 | 1,235 | 2,054 | 2,608 |
| `639ee01` with 200 ms blocks, unaudited: p50 | 6,345 | 2,583 | 2,803 |
| Its median p99 of one client in 2 s | 8,022 | 2,754 | 3,169 |

So wallets add about 30 ms, and no bottleneck of their own.
In the run with terms of 8, the leading sequencer lost half of its cores and was replaced at 34 s, and 0.1% of the operations failed because the clients' only ledger endpoints were among the paused validators. It overstates what the term costs.
`639ee01` fell behind for the first 20 s, for a cause that was not examined, and then kept up. Its steal was similar: 0.23 to 0.35 cores on the mean validator.

## Where a payment's time goes

The limit counts only distances and waits for blocks, with the best placement, and is a mean. The measured stages are means of the healthy window, timed per batch or block. Some overlap, so they do not add up to the latency.

| Stage (ms) | Limit | Mean | p99, a bucket's bound | Mean on the median machine | On the 90th percentile | On the worst |
|---|---|---|---|---|---|---|
| Admission | 0 | 5 | 15 | 4.4 | 6.5 | 10 |
| Batch, oldest transaction | 0 | 49 | 75 | 49 | 49 | 49 |
| Storage certificate; the limit counts only the way to the leader | 30 | 96 | 150 | 90 | 108 | 108 |
| Slot | 0 | 8 | 15 | | | |
| Execution, verifiers | 0 | 1.5 | 20 | 0.9 | 3.0 | 9.8 |
| Attestation | 0 | 1.4 | 20 | 0.5 | 3.0 | 14 |
| Inclusion, seen by verifiers; twice | 162 | 221 | 500 | 211 | 249 | 259 |
| Consensus, within inclusion | 97 | 111 | 200 | 109 | 118 | 118 |
| A group of votes' syncs, within consensus | 0 | 2.4 | 15 | 1.8 | 4.3 | 11 |
| Finality; twice | 200 | 202 | 300 | 202 | 202 | 202 |
| Relay | 0 | 5.5 | 50 | 5.7 | 6.3 | 6.3 |

Inclusion's limit is 40 ms to the proposer, 25 until its next block, and 97 until a node sees that block's certificate.
By these figures, most of the 277 ms over the limit is waiting: for the batch (about 25), for its certificate before its slot (about 66), and in the two inclusions (about 59 each). There the proposer is in any region in turn, where the limit keeps it in the best.

| A server's time | Cores | µs per transaction, all 74 servers |
|---|---|---|
| Busy | 1.45 | 3,577 |
| Of it, by `perf`: user code 45%, network 29%, wake-ups 14%, files 6%, other 6% | | |
| Of it, the tunnel | 0.37 | 916 |
| Waiting for the hypervisor | 0.43 | 1,058 |
| Waiting for the disk | 0.09 | 213 |
| Idle | 2.77 | 6,820 |

The validators used 21.2 cores in all, the verifiers 17.0, the operators 11.4, storage 1.7, the sequencers 1.3 and the relayers 0.6. Nodes sent each other 267 MB/s, or 8,900 bytes a transaction.

## Why the last were last

- **Slower machines.** The worst rollup host lost 3.56 of its 6 cores, with 10 threads waiting, and was the last in admission, execution and attestation. The worst validator lost 1.21 of 4, and was the last in syncs and checks.
- **Distance.** Inclusion differs by 48 ms between the median machine and the worst, of which computing explains little.
- **Faults.** A dead leader's term is skipped, which costs a round trip. With 13 dead, every survivor's vote is needed.

The machines mostly wait for each other, so further gains need fewer crossings, not less work: ordering a batch before its certificate, or [a delivery before finality](region-latency.md#not-built). The goals are a p50 of 870 and a p99 of 1,050 ms; even the simulator, with free CPU and syncs, gave 879 and 988.

## A handover and a slow validator

One more run, with batching clients and a clean audit, started a new epoch with the same 40 validators. Later it paused one of them for 100 ms of each 125.

| ms | Measured | Required |
|---|---|---|
| p99 of the 28 s with the handover | 1,225 | 1,400 |
| Between the commits around it, by validator | 146 to 188 | 200 |
| Between those blocks' timestamps | 227 | |
| **p99 with the slow validator: its first 25 s; the next 27 s** | **1,798; 1,612** | 1,600 |

**In this run a slow validator missed the bound, and cost more than a dead one.** Each of its terms began with a timeout of about 450 ms. I first wrote that it kept voting; it only passed certificates on.
[Such a leader is now skipped](lagging-leaders.md), and that entry has the later runs.

### The gap at a handover

**Across regions it can exceed 200 ms.** The 227 ms above prove nothing, since two proposers' clocks set those timestamps, and the validators' clocks differed by up to 50 ms. The intervals between commits come from each validator's monotonic clock.
They were at most 188 ms in that run. In a second handover among 40, 11 validators measured 221 to 229 ms, 28 measured 171 to 195, and one 50; the timestamps were 226 apart. The p99 of those 28 s was 1,161 ms.

Within an epoch, blocks are pipelined. The first block of a new one is proposed only once the last is final, and then needs its own three crossings: the proposal, and two rounds of votes.
With 14, 13 and 13 validators, counting only distance, those take 80 to 130 ms. The regions also learn of the old epoch's end up to 50 ms apart, which gives up to 180.
The rest is the new engine's start, three groups of syncs, and the wait for the slowest of exactly 27; I did not time those apart. Removing the gap needs votes on a handover that is not yet final, which changes the rules.

## Seven validators at the reference load

On 32 cores, `three-regions.toml` [passed healthy and with a dead validator](region-latency.md#results). On 16 it does not fit: the run used 15.1 cores, even the delaying proxies were up to 77 ms late, and the p99 was 3,754 ms healthy and 3,264 with one dead. That decides nothing.
At 9,000 tx/s those cores gave 1,074 ms healthy and 1,488 with a slow validator.

On 32 idle vCPUs at the full rate, one audited run of `f389fed7` passed, with 1,060 ms healthy and 1,409 while a validator was paused for 100 of each 125 ms. Its median of 952 ms misses the goal.

## What stays missed

| Must or goal | Measured | What stands in the way |
|---|---|---|
| At most 200 ms at a handover | 48 to 52 in one region; up to 229 in three | [Three crossings without pipelining](#the-gap-at-a-handover) |
| 1,600 ms with a slow validator among 40 | 1,368 at 10,000 tx/s | Not run again at 30,000, where it was 1,798 before [the fix](lagging-leaders.md) |
| At most 200 kB for each block | 199 to 205 over 32 s at the one validator that admits every ledger transaction; up to 229 in the 32 s of a registry change | [69 kB of ledger transactions, whose routing would let users avoid fees](validator-traffic.md#the-two-causes-of-over-200-kb) |
| p50 of 870 ms, p99 of 1,050 | 1,069 and 1,300; at a third of the load with little steal, about 1,020 and 1,161 | Even with free CPU and syncs, the simulator's p50 is 879. Of the 277 ms over the limit, 66 wait for the storage certificate, and 118 for proposers in other regions |
| p99 of 1,500 ms with 13 dead | 1,631 | Every survivor's vote is needed, and each dead term costs a round trip: blocks come every 59.6 ms, and a payment waits for about 20 |
| 60 kB for each block | 102; 80 at a third of the load | Feeds 43, blocks 31, votes and certificates 19. Votes and blocks alone leave 10 kB for the feeds of about 100 followers |
| 10 ms of CPU for each block | 27; 22 at a third of the load | Ed25519 takes 5.8 and the kernel 9. Both grow with the 78 votes that a validator sends and receives for a block, so it needs aggregated signatures and relayed votes |
| p99 within 20% while every validator is replaced | 582 against 579 ms with four in one region. Not run with 40 | Two single handovers among 40, without new keys, gave 1,225 and 1,161 ms. In the second, the worst 2 s of one client had 1,252, where most had 1,060 to 1,135. Forty replacements 8 s apart need 40 further machines and about 50 core-hours, which the budget did not have |
| A shorter block time | Not built | [The rules state durations in blocks](shorter-block-time.md), and 169 lines read the block time |
| HALT-19 | Open | [A restart by certificate dropped a final block in 6 of 55 cases](../bugs/HALT-19-restore-without-vote-marks.md) |
