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
