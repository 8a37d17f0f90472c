# Figures of earlier versions on one machine

These are the measurements on one machine that the manual listed up to commit `c2379b15`, which is what "today" means below.
[The manual](../../docs/reference/performance.md) has the current ones.

Every role and the load generator ran on one otherwise idle virtual machine with 32 AMD EPYC vCPUs, with the default
build and settings. Signature checks, fsync and all four executions of each transaction were on. Latency is open-loop,
from the scheduled send until the client sees the finalized result. [benchmarking.md](../../docs/reference/benchmarking.md) has the method.

```sh
target/release/interlane-bench run workloads/lanvale.toml --report report.json
```

A figure is from one run unless several are listed, and [the journal](baseline.md) names the commits and seeds.
Unless a section says otherwise, it is of commit `639ee01` or earlier; on the reference load, today's code has [the same p99 and CPU](time-budget-state-on-disk.md).
The host has other tenants, and a run near the machine's limit is sensitive to them.

## The four reference workloads

Each file ran unchanged, with a new seed, on a CPU with AVX-512 IFMA. Clients send JSON-RPC batches over WebSocket; [ordinary
wallets](#ordinary-wallets) cost more. Every run was audited and passed every required check. One goal was missed: old proofs within 10 ms.

| Workload | Cross-rollup p99 | Other figures | Cores | GiB |
|---|---|---|---|---|
| `lanvale.toml` | 578 ms (floor 500) | 30,000 tx/s | 11.4 | 14 |
| `reorg.toml` | 31.9 s (floor 24) | 6,226 refunds | 10.0 | 31 |
| `launch.toml` | 660 ms | 12 million earlier messages; old proofs p99 16.5 ms | 13.4 | 16 |
| `failover.toml` | See below | A fault of every role | 12.2 | 17 |

| `failover.toml` | Limit | Measured |
|---|---|---|
| Longest stall | 500 ms | 250 |
| p99 over three sequencer faults | 1,500 ms | 648 |
| p99 during the loss of a zone | 3,000 ms | 702 |
| p99 of the last 10 s | 1,000 ms | 624 |
| A wiped verifier catches up | 30 s | 8.2 |
| A wiped validator catches up | 25 s | 9.4 |

## The reference load

The host withheld about 0.8 cores during this run. [The time budget](time-budget.md) compares each phase with its limit.

![Latency and throughput in each second of lanvale.toml](../../docs/images/lanvale.svg)

| Operation | Floor (ms) | p50 | p99 |
|---|---|---|---|
| Local | 250 | 298 | 328 |
| Cross-rollup | 500 | 548 | 578 |
| Two hops | 750 | 797 | 830 |
| Deposit | 500 | 547 | 578 |
| Withdrawal | 500 | 596 | 627 |

The nodes time each stage per batch or block, not per transaction, so the means do not add up to a client's latency. A
message passes `slot` to `finality` twice, and its relay overlaps the first finality wait.

| Stage | Mean (ms) | Floor |
|---|---|---|
| admission | 3.7 | one sender recovery, under 0.1 ms. A busy node collects transactions for up to 4 ms |
| batch | 48.7 | 0. This is the wait of a batch's oldest transaction; one batch per base block trades it for CPU |
| certificate | 6.6 | one round trip and one fsync, 1 to 2 ms |
| slot | 5.5 | 0; half the slot interval |
| execution | 2.9 | 2 to 8 µs of EVM per transaction |
| attestation | 1.0 | hashing the changed keys, and one signature |
| inclusion | 40.8 | half a base block, 25 ms |
| finality | 200.0 | four base blocks, 200 ms |
| relay | 2.7 | 0 |

| Role | Processes | Cores | Floor (cores) | Peak GiB |
|---|---|---|---|---|
| Verifier | 3 | 4.1 | 1.2 to 3.1: batched signature checks and the EVM, three times | 9.2 |
| Operator | 4 | 4.5 | 1.3 to 2.4: sender recovery and the EVM | 4.1 |
| Validator with storage | 4 | 2.0 | under 0.1: hashing batches, and votes | 0.6 |
| Sequencer | 3 | 0.68 | under 0.1 | under 0.1 |
| Relayer | 2 | 0.16 | under 0.1 | under 0.1 |

The load generator took 1.1 more cores.

## Ordinary wallets

In [wallet mode](../../docs/reference/benchmarking.md#wallet-mode) each payment is about three HTTP requests and one new connection. These are runs of
`lanvale.toml --set client.protocol=wallet --skip-audit`, on 32 idle vCPUs of an AMD EPYC with IFMA, without link-time optimization.

| Payments/s | Run | Cross-rollup p99 (ms) | Operators' CPU for a payment (µs) |
|---|---|---|---|
| 18,000 | Three of 10 s | 613, 606, 601 | 511, 453, 398 |
| 18,000 | Commit `639ee01`, alternating with those | 731, 717, 587 | 732, 728, 549 |
| 22,000 | 60 s | 675 | about 450 |
| 30,000 | 10 s | **rises to 1,131** | |
| 20,400 | A 3 s pause of all sequencers; of the busiest operator | 618; 696, from 10 s after its end | |
| 24,000 | The same pauses | **over 3,000 until the load ends** | |

Late wallets are [held before they sign](../../docs/reference/rpc.md#overload), so the finalized rate stays near the limit while a backlog lasts. For higher rates, serve wallets from
[read replicas](#read-replicas) on other machines. The journal has [the budget of a payment](wallet-cpu.md) and [the recovery](wallet-recovery.md).

### Against anvil

`npm run load-wallets` in `sdk/typescript` sends local payments through unmodified viem for 10 s. Each server had the same 8 cores, and the
wallets had 24 others. anvil 1.7.1 ran with 50 ms blocks. It is a development node, with no consensus, replication, fsync or finality wait,
and is not built for throughput. Interlane ran as a whole devnet, and its CPU time includes every node's idle work.

| Payments/s | Server | Completed | p50; p99 (ms) | Requests for each | Server CPU for each (µs) |
|---|---|---|---|---|---|
| 500 | anvil | all | 78; 114 | 8.4 | 9,448 |
| | Interlane | all | 304; 336 (floor 250) | 3.0 | 4,878 |
| 2,000 | anvil | 2% | | | |
| | Interlane | all | 304; 356 | 3.0 | 1,192 |

## Many tokens and rollups

All runs were audited, with no violation. **Each token workload exceeded its required p99 on one of three seeds.** The cause is not established.

| Workload | Load | Runs that passed | Cross-rollup p99 (ms) | Cores |
|---|---|---|---|---|
| `many-tokens.toml` | 150 rollups, 1,000 tokens, 12,000 tx/s | 2 of 3 | 2,175; 696; 601 | 17.5, 14.8, 14.9 (goal 10) |
| | The same, on another machine, without IFMA | 3 of 3 | 617, 611, 661 | 15.9, 15.5, 15.8 |
| `more-tokens.toml` | 300 rollups, 5,000 tokens, 6,000 tx/s; a wiped validator rejoins in 7 to 10 s | 2 of 3 | 978; 2,067; 692 | 14.9, 17.6, 15.2 |
| `many-rollups.toml` | 1,000 rollups | 1 of 1 | 563; 562 in the first 2 s after 12 s without traffic | 3.7 |

| Growth of the base log (`base_bytes_per_s`) | Without (kB/s) | With (kB/s) |
|---|---|---|
| 5,000 more idle assets, at 30,000 tx/s for 24 s | 592.3 | 592.2 |
| 1,000 more idle rollups, at 5 tx/s | 19.9 | 19.8 |
| 1,000 more idle rollups, at 30,000 tx/s for 30 s | 596, 592, 591 | 589, 589, 588 |

The last row alternates runs of `lanvale.toml` with its `multi_hop` share moved to `cross_call`, because a multi-hop call passes through
any rollup. With those calls the added rollups are not idle, and the log grows 6 to 13% faster. The added rollups take 7 GiB over all nodes.

## The highest rate

`lanvale.toml` with `--rate-scale`, for 60 s, on a Zen 3 CPU **without AVX-512 IFMA**. The versions alternated, and each rate ran once, with a new seed.

| Version | Offered (tx/s) | Cross-rollup p99 (ms) | Cores | GiB |
|---|---|---|---|---|
| Commit `1848bf9a`, audited | 75,000 | **1,221** | 20.4 | 19.5 |
| | 80,600 to 97,500 | Overloaded after about 30 s of load | | |
| Commit `639ee01` | 73,500 | 712 | 22.3 | 17.9 |
| | 78,000 | **1,084** | 23.3 | 18.7 |

Today's code takes 8% less CPU at 75,000 tx/s, and 6% less at 30,000. **Its highest rate with a p99 under 1 s is not established, and can be below that of `639ee01`.** The nodes write 3.4 kB for each transaction to one virtual disk, which [stalls for up to 400 ms](disk-writes.md) after about 12 GB. At 81,000 tx/s, one later run had a p99 of 1,112 ms and another overloaded.
[The journal](transaction-cost.md) has each run, and each change's gain.

### CPU for each transaction

Microseconds over all nodes at 75,000 tx/s, from 3 s of `perf` by leaf symbol, on the same machine. The floor is an estimate for a CPU with IFMA.

| Component | Measured | Floor |
|---|---|---|
| Transaction signatures | 80 | 14 |
| Trie and hashes | 38 | 18 |
| EVM, executor and decoding | 18 | 14 |
| RPC, JSON and the pool | 14 | 2 |
| Storage, outside the kernel | 9 | 8 |
| Allocator, copies and page faults | 28 | 8 |
| Sockets and files in the kernel | 20 | 4 |
| Wake-ups and the async runtime | 30 | 5 |
| Other | 39 | 12 |
| **Total** | **276** | **85** |

## Contracts and hot spots

`swaps.toml` has a cross-rollup p99 of 604 ms at 30,000 tx/s, on 13.4 cores and 15 GiB, for 60 s and audited.

The following ran before fees existed, with new seeds, and mostly beside other work. Each was audited unless marked with *. The p99 is
local for the last four rows, and cross-rollup for the others.

| Workload | Offered tx/s | Length (s) | p99 (ms) | Cores of other work |
|---|---|---|---|---|
| `one-channel.toml` | 45,000 | 15 | 785 | 10 |
| | 60,000 | 15 | 2,210, with a p90 of 781 | 0 |
| `one-destination.toml`* | 60,000 | 9 | 971 | 10 |
| `one-rollup.toml` | 100,000 | 12 | 468; overloaded | 0; 14 |
| | 150,000* | 7.5 | overloaded | 7 |
| `one-rollup-swaps.toml` | 16,000 | 12 | 395 | 13 |
| | 25,000* | 9 | overloaded, at 18,300 a second | 0 |

One thread executes each rollup. On a running node it needs about 50 µs for a swap through two pools, and 7.5 µs for a token transfer.

That thread also bounds an audit. `interlane audit` took 8.4 to 9.4 s for 1,134,839 transactions of the reference load, including the genesis,
on 12 cores of a shared machine and without LTO. That [misses the goal](archive.md#the-audit) of 400,000 tx/s.
The runner's audit of `failover.toml` took 30.0 s for 4.8 million beside 15 cores of other work, and that of `swaps.toml` 27 s for 2.1 million.

## Overload

Each file ran with new seeds, on a CPU with AVX-512 IFMA unless stated. Runs marked with * are from before fees existed.
[rpc.md](../../docs/reference/rpc.md#overload) says which transactions wait and which are refused.

`sustained-overload.toml --rate-scale 0.71 --time-scale 0.6` offers 2 to 5 times the 32,000 tx/s that 10 vCPUs of an AMD EPYC without IFMA hold. Each row is one run, without LTO or an audit.

| Sending method | Finalized tx/s | Unanswered requests | p99 (ms): other rollups; payments into the overloaded ones; new senders |
|---|---|---|---|
| `interlane_sendRawTransactions` | 27,200 | **28,000** | **2,726**; **6,085**; **1,930** |
| `eth_sendRawTransaction` | **18,700** | **3.7 million** | **8,492**; **7,788**; unfinished |

On 32 such vCPUs at `--rate-scale 0.75`, other rollups had a p99 of 678 ms in `flood.toml`, and of **3,039** in `rush.toml`. In three earlier runs of `rush.toml` without IFMA it was **1,411**, **1,237** and **15,816**, where `639ee01`
alternately gave **9,298**, 933 and an overload, on a host that was short of CPU in the last pair. With IFMA it was 744. The rest of this section is from commit `639ee01` or earlier.

| Workload | Cross-rollup p99 of | Limit or goal (ms) | Measured (ms) |
|---|---|---|---|
| `rush.toml` | the sale | goal 1,000 | 928, **1,348**; 850*, 994*, 866* |
| | other rollups | limit 1,000 | 849, **1,280**; 842*, 896*, 825* |
| `rush.toml --rate-scale 0.75`, without IFMA | the sale | goal 1,000 | 850, 844, 833 |
| | other rollups | limit 1,000 | 786, 754, 762 |
| `flood.toml` | other rollups | goal 625 | 632; 620*, 623*, 614* |
| | those and the flooded one's regular users | goal 2,000 | 1,431; 1,695*, 1,701*, 1,048* |
| `flood.toml`, without IFMA | other rollups | limit 1,000 | **1,453**, **2,038**, **1,535** |
| | payments after the flood | limit 1,000 | **30,626**, **30,583**, **30,626** |
| `long-stall.toml` | payments from 8 s after the stall; the floor is 12,000 | goal 12,500 | 12,061; 12,064*, 12,057*, 12,054* |
| `cpu-shortage.toml`, `cpu-shortage-retries.toml` | payments from 10 s after the shortage | limit 1,000 | 566*, 566* |

The runs of the first three files were audited, and all passed but those in bold. At its full rate, the peak of `rush.toml` needs nearly
the whole machine. The nodes' memory grows by 8 GiB in 10 s, and where a virtual machine's first use of a page is slow,
that takes up to 5 cores ([journal](rush-margin.md)).

Slow blocks on six of eight rollups leave the other two at a p99 of 568 to 572 ms, against 567 to 574 without them
(`sdk/typescript/test/support/time-slow-blocks.ts`, on a devnet with `compute_threads = 6`).

Sustained overload of one rollup by Zipf senders misses the target of 90% of the peak. `one-rollup.toml --time-scale 0.5` finalized
68,000 tx/s of 200,000 (`--rate-scale 4`), and 77,000 of 500,000. Its best five seconds averaged 123,000.

These ran on release 0.3.0:

| Disturbance | Others' p99 without it (ms) | With it |
|---|---|---|
| 2,000 status queries outstanding, at the reference load | 568 to 575 | 572 |
| 2,000 unread subscriptions to outcomes; to logs; to heads | 568 to 575 | 594; 571; 574 |

## Slow nodes

`slow-nodes.toml` slows one node at a time for 10 s, under the reference load. The table has the cross-rollup p99 in ms from 2 s
into each fault. Until its peers have noticed a slow node, payments wait longer: the worst 2 s had a p99 of 865 ms, and the whole run 656.

| Node | Dead | Stopped 80 to 89% of the time | Syncs 100 ms longer | Link delayed by 30 or 70 ms |
|---|---|---|---|---|
| Validator with storage | 565 | 566 | 566 | 565 |
| Sequencer | 568 (leader) | 624 (leader) | | 566 |
| Relayer | 566 | | | 565 |
| Verifier | | 568 | 567 | |
| Operator | | | 565 | |

Clients avoid a slow RPC node themselves. This is the longest of ten payments after the first, on a devnet, over the source's
operator, the destination's and a verifier. No first payment took over 977 ms.

| The node is | CLI | Rust client | TypeScript SDK |
|---|---|---|---|
| Dead | 563 | 555 | 598 |
| Paused | 609 | 551 | 619 |
| Stopped 80 or 89% of the time | 634 | 628 | 611 |
| Behind a link to its peers of 70 or 250 ms | 658 | 589 | 666 |

A client that keeps to one endpoint, as the runner's default one does, waits for that node: its p99 was 1.2 s with an operator stopped
89% of the time.

## The RPC server

`status-flood.toml` passes with a local p99 of 1,082 ms during its outage, of which 1,000 ms is the polling interval.

The other figures here are from a 32-core machine that also ran other work. Both tools are in `sdk/typescript`.
`npm run time-wallets NETWORK_FILE 20` times cross-rollup payments of unmodified viem on a devnet. Each takes 4 requests.

| Beside | Median (ms) | Slowest of 20 (ms) |
|---|---|---|
| Nothing | 509 | 591 |
| 50 pairing calls kept outstanding by one address; by ten | 505; 522 | 533; 696 |
| One address that holds all 14,800 connections that it can get with 20,000 descriptors | 517 | 538 |
| 200,000 waiting calls on 100 WebSockets | 506 | 530 |

`npm run time-queries RPC_URL PID` measures a node's CPU time for batches of 500 status queries. The chain had 150,000 transactions,
all within the [index of the last minute](status-queries.md). The first query for an older id decodes its block, and is far slower.

| Ids | Queries/s per core |
|---|---|
| All transactions | 277,000 |
| All delivered messages | 159,000 |
| Unknown ids, each asked once | 123,000 |

## Read replicas

Wallet payments a second through [replicas](../../docs/operating/replicas.md) with one core each, on one 32-core AMD EPYC machine that was not idle. The rate of
`read-replicas.toml` rose for 40 s, and the figure is the last second before the cross-rollup p99 first exceeded 1 s. One run each, with `--skip-audit`.

| Replicas | Dividing the 12 rollups | Each with all 12 |
|---|---|---|
| 1 | | 2,500 |
| 4 | 10,000 | |
| 12 | 29,200 | 13,500 |

## Other shapes

These ran on release 0.3.0 at 0.4 of their length, and the last two in full. All were audited and passed every check. A host that withheld
about 3 cores ran those marked with *; there, `busy-sender.toml` and `moving-hot-spot.toml` failed, at 2,649 and 1,038 ms.

| Workload | Load | p99 (ms) | Cores |
|---|---|---|---|
| `one-rollup.toml`* | 50,000 token transfers/s on one rollup | 676 (local) | 16.4 |
| `one-channel.toml`* | 15,000 messages/s on one channel | 665 | 8.1 |
| `one-destination.toml`* | 15,000 messages/s into one rollup | 687 | 12.2 |
| `busy-sender.toml` | Up to 25,000 tx/s from one wallet | 569; others 567 | 10.6 |
| `large-payloads.toml`* | 10 MB/s of payloads | 690 | 11.3 |
| `moving-hot-spot.toml` | Bursts on a changing rollup | 635 | 13.6 |
| `idle-rollups.toml`* | 30,000 tx/s on 400 rollups | 625 | 13.9 |
| `mass-expiry.toml`, release 0.2.0 | 105,000 expired messages | all refunded 1.4 s after the relayers restart | 8.1 |
| `slow-blocks.toml`, release 0.2.0 | 10,000 tx/s with 12 s base blocks, beside 13 cores of other work | 74,142 (floor 72,000) | 5.2 |

## Old nodes

`cargo bench -p interlane-launcher --bench age -- DIRECTORY` starts nodes on synthetic data with the files of the reference load, in 5 GB. The store has no rows for single
batches or blocks, the nodes have no peers, and the files are in the page cache. These are single runs on a heavily loaded 32-core machine.

| Role | Age | Start, s | Peak memory, MiB | Open files | CPU in the next 10 s, s |
|---|---|---|---|---|---|
| Validator with storage | 1 hour | 0.13 | 121 | 74 | 0.8 |
| | 1 day | 0.22 | 126 | 76 | 0.9 |
| | 30 days | 2.6 | 137 | 78 | 0.8 |
| A verifier's history | 1 hour | 0.01 | 44 | 23 | 0.4 |
| | 1 day | 0.01 | 44 | 23 | 0.4 |
| | 30 days | 0.01 | 44 | 23 | 0.4 |

The validator's 2.6 s are mostly the replay of its store's journal, whose size is bounded at any age.

## A state far larger than memory

```sh
cargo bench -p interlane-state-store -- --directory DIRECTORY    # Linux, 23 GB, about five minutes; --help lists the options
```

It loads 500 million keys, and changes 5,000 uniform ones in each block, with a budget of 1,280 MiB and no page cache. It then kills its process, reopens the
store, and proves a sample of the writes. These are two consecutive runs on a loaded machine with 32 cores, whose disk other work shared.

| Run | Disk, random reads/s | Updates/s | Peak resident memory | Log | Reopen after SIGKILL |
|---|---|---|---|---|---|
| 150 s | 49,800 | 44,700 | 1,328 MiB | 591 MiB | 3.1 s |
| 140 s, with the log at its steady size | 36,000 | 28,100 | 1,431 MiB | 678 MiB | 3.6 s |

A key takes 41.5 bytes of disk. An update makes one random read, and writes 2.6 kB. [The journal](state-shards.md) has the limits, and a comparison of five engines.

## Snapshots of a large rollup

```sh
cargo bench -p interlane-snapshot -- grow --directory DIRECTORY       # 15 GB, and 18 minutes on a loaded machine
cargo bench -p interlane-snapshot -- rebuild --directory DIRECTORY
```

The first step changes 120 million keys of one rollup in synthetic blocks, and checks after each of five snapshots that batches and base blocks are pruned. The second
starts an empty verifier. Four validators, one storage node and that verifier run in one process, over loopback TCP, on a machine whose disk other work shared.

| Measure | Result |
|---|---|
| An empty verifier is ready, on 12 cores with 1 GiB for states | 30.1, 32.7 and 40.9 s. The state has 4.9 GB, which a link of 1 Gbit/s carries in 40 s |
| Sent to a storage node for each changed key, with values of 8 bytes | 41.0 bytes |
| On its disk for each key, with one snapshot | 41.0 to 41.4 bytes |
| A verifier's export of a block | 0.33 s at most |

## Against supersim

supersim 0.1.0-alpha.58 is a development tool for OP Stack interoperability: two anvil nodes and a relayer. It has no
consensus, replication, proofs or finality wait, and is not built for throughput. It and Interlane 0.2.0 ran on the same idle machine.

| | supersim | Interlane, one channel |
|---|---|---|
| p50, p99 latency | 36 and 86 ms, unloaded, with a block per transaction instead of its default 2 s blocks | 543 and 572 ms at the rate below, finalized on both chains |
| Messages/s | 45 to 48 of 50 offered, with 1 s blocks (3 runs) | 15,000, all that was offered |
| CPU per message | 28 to 30 ms | 0.46 ms, over all replicas |
