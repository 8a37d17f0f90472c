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

**A slow validator misses the bound, and costs more than a dead one.** It kept voting, so it counted as active, but it proposed nothing. Each of its terms began with a timeout of about 450 ms, and the judge of slow leaders ignores a term's first views.
Counting such a timeout against the leader would help from its second term on. With 40 validators a term recurs every 32 s, so the first one alone sets the p99 of its window. Neither that nor a shorter first timeout was built.
