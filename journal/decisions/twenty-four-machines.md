# The time budget of 24 machines

## The question

The state engine, the pool and the retention were rewritten since 639ee01, and measured only on one machine, where all nodes share a disk.
What rate do 24 machines of 8 cores hold now, what limits it, and does twice that rate still collapse? Do idle connections still make nodes refuse wallets on six machines?

**The target of 1.25 times the rate of 639ee01 is missed: the two are equal within the noise.** A model ran and analysed these runs of `b91e7d29`.
[time-budget-24-machines.md](time-budget-24-machines.md) has the earlier ones.

## Method

24 servers and 12 clients had 8 AMD EPYC cores with IFMA, at least 2 ms apart. The workload was `scale.toml` with a new seed, on the layout of that earlier entry. Both
versions had the default build, and one load generator. They alternated on the same machines. No run was audited; in each, all 164 endpoints agreed with the clients on a sample of the state.

**The hypervisor withheld 0.6 to 1.8 cores of the mean server, and 3.5 to 4.5 of the worst ("steal"). So no run is conclusive about the highest rate on dedicated machines.**
We kept the best 36 of 48 machines after a test of 15 s. That gained little: the machine with the most steal in the last runs had been in the best quarter.

## Rates

| Offered tx/s | Version | p50; p99 (ms) | Nodes' CPU for a transaction (µs) | Bytes sent; written | Steal: mean; worst |
|---|---|---|---|---|---|
| 180,000 | `b91e7d29` | **616; 798** | 353 | 5,170; 5,890 | 1.0; 4.2 |
| | `639ee01` | **586; 711** | 341 | 4,910; 4,300 | 0.75; 3.5 |
| 240,000 | `b91e7d29` | 730; 2,373 | 326 | 5,000; 5,400 | 1.5; 4.3 |
| | `639ee01` | 772; 2,662 | 330 | 5,010; 4,190 | 1.5; 3.7 |
| 300,000 | `b91e7d29` | 744; 8,420 | 294 | 4,820; 5,120 | 1.1; 3.5 |
| 400,000 to 440,000, the end of a ramp † | `b91e7d29` | 1,186; 7,466 in its last 10 s | 249 | 4,270; 4,430 | 0.95; 3.8 |
| | `639ee01` | 1,644; 10,480 | 285 | 4,370; 3,750 | 1.2; 4.3 |
| 600,000 for 45 s | `b91e7d29` | 437,000 finalized | 252 | 4,680; 4,650 | 0.6; 3.8 |

† Before the choice of machines, and with eight clients, which lagged by 5 and 9 s. Every operation of the other runs but the last was served.

The new version is cheaper only at the highest rates. At 180,000 tx/s its operators take 11 µs less, and its storage nodes 10 and its sequencers 5 more. It writes 18 to 37% more bytes.

## The budget at 180,000 tx/s

| Cross-rollup latency (ms) | p50 | p90 | p99 | Max |
|---|---|---|---|---|
| Measured | **616** | **690** | **798** | **1,824** |
| Least on this hardware, as estimated in the earlier entry | 539 | 559 | 564 | 564 |

Stages are timed for each batch or block, and their percentiles are bucket bounds. The last column is from the run at 300,000 tx/s.

| Stage (ms) | Mean | p99 | Mean on the median machine | On the 90th percentile | On the worst | The worst at 300,000 |
|---|---|---|---|---|---|---|
| Admission, operators | 8.6 | 50 | 7.7 | 15 | 19 | 96 |
| Batch, oldest transaction | 46 | 75 | 46 | 47 | 48 | 46 |
| Storage certificate | 22 | 75 | 22 | 26 | 31 | 77 |
| Slot, one leader | 8.4 | 20 | | | | 9.1 |
| Execution, operators | 3.8 | 50 | 2.6 | 9.0 | 13 | **519** |
| Execution, verifiers | 3.0 | 30 | 2.4 | 6.4 | 7.7 | 86 |
| Attestation | 3.1 | 30 | 2.2 | 7.0 | 9.3 | 39 |
| Inclusion, seen by verifiers | 47 | 100 | 47 | 50 | 50 | 85 |
| Finality | 200 | 250 | 200 | 200 | 200 | 199 |
| Relay, during finality | 14 | 75 | 13 | 19 | 19 | 62 |

The busy time of `/proc/stat` is divided by 4 s of `perf` on every server, in the warm-up.

| A server's time | Cores | µs for each transaction, all servers |
|---|---|---|
| Computing, with 0.1 cores of the network tunnel | 2.13 | 284 |
| Sending and receiving | 0.60 | 80 |
| Wake-ups | 0.45 | 59 |
| Files | 0.20 | 27 |
| Page faults and other kernel work | 0.16 | 22 |
| Waiting for the hypervisor | 0.98 | 130 |
| Waiting for the disk | 0.16 | 21 |
| Idle | 3.34 | 446 |

At the 85 µs of [the counted floor](transaction-cost.md), 192 cores would carry 2.2 million tx/s. At the 252 µs of the saturated run, and 27 for the tunnels, they carry 690,000 if the load is perfectly even and nothing is stolen.

### Why the last were last

**A slower machine, in every run.** At 240,000 tx/s, the six rollups with a local p99 over 1 s were exactly those of three operators whose machines lost 2.6 to 4.3 cores. The other 34 had at most 949 ms, and the mean
server had 2.4 idle cores. On the worst machine, admission took 54 to 81 ms and the operator's execution 220 to 503 ms. It refused nothing and was ready for about 55 of the 60 s, so its clients stayed, and resent after 2 s.
At 300,000 the busiest rollup's operator lost 3.5 cores, and that rollup alone had a p99 of 11.9 s.

So on shared machines, the highest rate under 1 s measures the worst operator's machine. What would raise it is clients that leave a slow operator, not cheaper transactions.

## Overload

600,000 tx/s is 3.3 times the rate that held. The servers finalized **437,000 tx/s** from second 10 to 45, which is 2.4 times that rate, with 1.8 idle cores each. The target was 85%.

**Recovery was slow although CPU was idle.** In the following 15 s at 200,000 tx/s, only 255,000 were finalized. Without any new load, servers used 2.5 cores, while the busiest operator still refused
34,000 submissions a second as `client_backlog` and 19,000 as `predecessor_refused`. A tenth of all payments took over 62 s, which is the time of the clients' fifth retry. 1.8% were unserved 45 s after the load, 168,000 of them after a node had admitted them.
Clients sent 41 million retries for 32 million operations.

### The profile of the limiting machines

It is flat. At 600,000 tx/s, of all busy samples:

| By thread | Share | By function | Share |
|---|---|---|---|
| Verifiers' jobs | 24.6% | Kernel: network | 12.1% |
| Operators' jobs | 12.5% | Kernel: wake-ups | 7.1% |
| I/O threads of verifiers and operators | 23.7% | Kernel: files | 5.4% |
| Verifiers' RPC, mostly refusing retries | 7.3% | `memmove` | 4.9% |
| Sequencers; storage nodes | 5.9%; 4.8% | The largest of ours, `fill_buckets` of the signatures | 2.7% |
| The tunnels | 8.8% | The next, `update_subtree` of the trie and an inlined closure | 2.2%; 2.3% |

The machine of the busiest operator spent more on that operator's I/O threads (21.5%) and on a sequencer (17.3%) than on the operator's jobs (10.9%), and 19.7% in the kernel's network code.

## Bytes

**The goal of 2,500 is missed, and nothing has changed since 639ee01.** At 300,000 tx/s:

| Traffic | Bytes for each transaction |
|---|---|
| Sequencers to four rollup nodes, uncompressed and with signer hints | 1,565 |
| Uploads to four storage nodes, uncompressed | 1,164 |
| Operators to sequencers | 293 |
| Deliveries, fetched and submitted | 336 |
| Certificates, base blocks and the rest between nodes | 394 |
| Clients, framing and the tunnels, less what stays on one machine | 1,070 |

Each storage node compresses its own copy to [about 168 bytes](batch-compression.md). A batcher that compressed once, and sent those bytes to all eight receivers, would save an estimated 1,000 bytes and three compressions.
That changes peer messages, and was not built. It would still leave 3,800.

## HTTP wallets on six machines

`lanvale.toml` ran in wallet mode for 60 s, audited, on six servers and six clients. Each process had 20,000 descriptors, and `rpc.max_queries_per_second` was 1,000,000.

| Offered tx/s | Served | p50; p99 (ms) | Idle connections evicted; refused connections | Worst server's steal |
|---|---|---|---|---|
| 10,000, `639ee01`, earlier | 100% | 646; 2,178 | 14% of `eth_fillTransaction` calls were refused | |
| 10,000, resending after 10 s | 100% | 678; 988 | 251,000; **0** | 3.4 |
| 10,000 | 100% | **581; 654** | 252,000; **0** | 2.0 |
| 15,000 | 96.6% | 605; unserved | Over 200,000; over 100,000 | 1.2 |

**Idle connections no longer make a node refuse a wallet.** At 15,000 tx/s the p99 of each sampled second was under 780 ms for 52 s, with the warm-up, and nothing was refused. Then the busiest rollup collapsed within 6 s, with idle cores and no steal.
Its operator's query threads rose from 0.17 to 1.34 cores, as wallets without a receipt began to download blocks. Only after that did it refuse connections, and the rate fell to 8,500.

## Mistakes

- **The first two wallet runs failed the safety check,** with 11,882 and 37,400 blocks "reported as final" 11 to 43 ms too early. That check allows 100 ms between clocks, and a validator's had drifted 162 ms
  ahead of a client's. With the clocks set, the same seed passed. The runner now counts these apart from lost results, which they would have hidden.
- The load generator signed 16 million transactions in advance for all clients together, and the rest during the run, on two cores of each client. The limit is now for each machine.
- One network never started. Its new validators had heard the previous run, which had the same genesis and was still stopping, and rightly refused to vote with empty journals.
