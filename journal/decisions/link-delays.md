# Distance on one machine

## Problem

`run` reported `network.rtt_ms` as not run, so only a cluster could show what regions cost, and that cluster's clients had
no delay. The kernel here has no netem, and a benchmark should not need root. The fault `delay_link` is no substitute: it
sleeps before each read and write, which limits a connection to 64 KiB in each delay.

## Options

| Option | Verdict |
|---|---|
| netem in network namespaces | Needs root and a kernel module |
| A delay queue inside each node's sockets | Not built. It saves two system calls a message, but a paused or killed node would take its bytes in flight with it, and the cost would count as the nodes' |
| A proxy in front of each node, with the `interlane` program unchanged | Not built. All nodes connect from 127.0.0.1, so the proxy could learn a connection's zone only from `/proc` or by parsing the handshake |
| **A proxy for each zone and distant listener, and a table of addresses in each node** | Built. The runtime needs one lookup in `connect`. Partitions still name the real address, so they work unchanged |

The proxy replaced the one that clients had for partitions, and keeps their source addresses. Wallets sleep instead, because
16,384 connections through a proxy would exceed the process's 20,000 descriptors.

Each read gets an arrival time and joins a queue from which only the first can leave, so jitter reorders nothing. The proxy
reads up to 128 MiB ahead, but stops with 4 MiB that are due and unwritten: a paused receiver then blocks its sender as it would
over TCP. Congestion windows and loss are not modelled.

## Clients

With one tracker, the first subscription to report a block would end the latency of every zone's senders, which hides the
way back. So each zone is a client of its own, as each machine of `load` is, and their records are merged. The nodes then serve
two outcome streams of each chain for each zone.

Nodes that no fault makes lie no longer install the liar, whose second feed of the base layer would have loaded the validators.

## Baseline of `three-regions.toml`

One audited run of commit `e172b8d`, before leader terms, with default settings and without LTO, on 32 AMD EPYC vCPUs. The hypervisor
withheld 4.9 cores on average, so the tail is pessimistic. Every operation was served, with no violation.

| Cross-rollup latency (ms) | Measured | Bound |
|---|---|---|
| Healthy, p50 | 2,138 | goal 870 |
| Healthy, p99 | 4,966 | 1,400 |
| One validator dead, p99 | 5,505 | 1,600 |

| Stage | Admission | Batch | Certificate | Slot | Execution | Attestation | Inclusion | Finality | Relay |
|---|---|---|---|---|---|---|---|---|---|
| Mean (ms) | 14 | 45 | 136 | 12 | 32 | 21 | 294 | 504 | 41 |

Finality takes 504 ms where four blocks should take 200, so blocks come about every 125 ms. Latencies above the 2 s retry
interval added 565,000 retries to 2.1 million operations. The nodes used 19.3 cores, and the generator 1.5.

| Stated round trip, with 2 ms of jitter | Achieved p50 | p99 | Max |
|---|---|---|---|
| 80 | 85.2 | 114 | 165 |
| 100 | 105.4 | 132 | 148 |
| 140 | 145.3 | 165 | 220 |

The proxies used **0.6 cores** for 8.3 GB. Of the 5 ms of excess, 1 is the mean jitter, and the rest is timers and waits for a
core. On a machine whose other work left the nodes 5.7 cores, the medians were 108, 129 and 173 ms, and the check was inconclusive, as it should be.
