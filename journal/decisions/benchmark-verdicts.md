# A benchmark that cannot pass vacuously

## Problem

A review of 0.4.0 stopped one verifier with `SIGSTOP`, and the reference workload passed every required check. It found
three more gaps by reading: a transaction that got a hash and never ran counted only against `success_ratio`, and not in
the warm-up; the audit checked what was final, but not when; and any non-null status response, even `pending`, counted as the
outcome. Also, `partition` needed separate machines, and a history of 30 million messages ran out of gas money.

## Decisions

**Checks that a workload cannot omit.** Three required checks are added to every report, instead of to the shipped files,
because other people's workloads run too. An admitted transaction counts as lost even if the client's nonce repair
replaced it; otherwise the repair would hide a node that swallows transactions.

The first full run with these checks failed: 67 of 164 endpoints were not compared, because the comparison itself exceeded
the nodes' limit of 5,000 queries a second for one address. Nothing had required that count to be zero. It now waits and retries.

**The time of finality.** The arrival of a header at the runner is too late a bound: nodes get it at the same time, and the
runner is the process most likely to be starved. The canonical header `finality_depth` blocks later is wrong after a
reorg, where a dropped header finalized the block earlier. The runner now records the *timestamp* of each log entry that
raises the finalized height, dropped ones included. That precedes the votes, so it is a lower bound whatever the runner's
delay. It misses a report that is early by less than one consensus round, about 11 ms; a speculative result is early
by at least `finality_depth` blocks.

**Status responses** are decoded, and compared with the outcomes after the run. A stale response is not a violation, since
the node may be behind, but it reports nothing. Local operations are now polled by `interlane_getTransactionStatus`,
because the former method gives the same empty list for a speculative and for a final transaction.

## Partitions on one machine

| Option | Verdict, by reasoning |
|---|---|
| Network namespaces, or a packet filter | Needs root |
| A socket filter that drops packets | Needs no privilege, but a listener on loopback cannot tell its peers apart, and new outgoing sockets slip through |
| Proxies for every link, in the runner | All batch bytes would pass through the load generator for the whole run, and a proxy does not know who connected |
| The message interceptors of lying nodes | They pass handshakes and heartbeats, so no peer notices |
| **A filter on outgoing connections** | Chosen. Every connection has one end that knows the other's address, so that end holds back both directions |

Clients go through proxies with the same filter, and only to nodes that a partition can target. Unlike a real partition,
the close of a connection gets through, and an `inbound` target's sends are still acknowledged by the kernel.
