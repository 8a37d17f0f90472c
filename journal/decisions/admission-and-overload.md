# Admission and overload

The rate controller described here was replaced; see [admission-by-queueing.md](admission-by-queueing.md).

## Problem

The excess over a rollup's capacity must get a quick retryable error, and a flooded rollup must not slow the others in
its process. Yet a refusal is expensive: it opens a nonce gap, and every later transaction of that sender waits for the
client's retry. In `reorg.toml` that is 45 s.

## When to refuse

A fixed rate limit would be wrong on every machine but one. The node refuses by lag instead, before it recovers any
signature: when its oldest unsent transaction, unexecuted input or uncommitted input is older than 600 ms plus one or
two block times, or when finality has stalled. Deliveries do not pass through admission, so they keep moving.

That limit was later raised to 2.5 s ([baseline.md](baseline.md)); the figures in this entry are from before.
The longer wait in its test exposed a defect: refusals stopped once the oldest uncommitted input left the node's window, after
about 30 s by default. Such an input now counts as overdue.

The first version failed `reorg.toml` with a p99 of 64 s, even at 3% of its rate. A reorg drops commitments, so inputs
three blocks old were uncommitted again and looked like overload. It refused 0.5% of the transactions. Lag now counts
from the last reorg, and the p99 is 32.2 s (one run at 15% of the rate, on an 8-core virtual machine).

## How to share the threads

| Design | Result |
|---|---|
| One queue for the process, recovered whole in each round | A flood of 32,768 queued transactions is in front of every other chain. Replaced without a measurement |
| Rounds that take 256 transactions from each chain (commit `c6eee56`) | Isolates well, but see below |
| A queue for each chain, with up to 8 independent sequential jobs (`70bde50`) | Chosen |

The second design looked right on a quiet machine. One rollup ran 50,000 token transfers per second at a p99 of 365 ms.
With 150,000 tx/s offered to one rollup of 40, the others kept a cross-rollup p99 of 704 ms. Each is one short run.

It failed when the machine was busy. A round ends with its slowest thread, so one descheduled thread holds up all, and a
chain's rate is capped at 256 per round. In `failover.toml` the backlog grew from the start while the median stayed near
800 ms, and twice the reference load collapsed with eight cores idle. The third design has no barrier. It also needs no
parallel iterator, whose scheduling was 14% of the operator's CPU at 50,000 tx/s.

Transactions behind a nonce gap had 32 MiB, or about 3 s of the busiest rollup. Past that, each refusal opens another
gap. They now have 192 MiB.

## Refusing everything by lag

The goal is 90% of the peak at twice the sustainable rate. One rollup with uniform senders, and all 13 nodes and the
retrying client on one 8-core virtual machine, for 15 to 18 s:

| Offered tx/s | Finalized tx/s | Share of the peak |
|---|---|---|
| 15,000 | 14,780 | 100% |
| 20,000 | 13,489 | 91% |
| 30,000 (four runs) | 12,333; 11,477; 11,459; 6,846 | 46% to 83% |
| 40,000 | 10,599 | 72% |

Throughput oscillates. Lag is a late signal, so a node admits seconds of work before it refuses, and clients' retries make
all four nodes do so. Resubmission is not the cause: its counter stayed at 0 in the run that recorded it.

Shrinking the admission queue to 2,048 once its oldest entry had waited 300 ms gave 8,702 to 8,794 tx/s in three runs that
alternated with the last three above. That build also had later changes elsewhere, but it showed no gain and was dropped.

## Shedding only the excess

Refusing everything remains as the last resort, at 2.5 s. Before that, a chain now refuses a share.

### How much

| Option | Result |
|---|---|
| From the age of the oldest input | Not built. The signal is late by the delay that it measures, so the loop is unstable at any useful gain |
| Linear in the predicted delay, which is the backlog over the best recent throughput (`5d6b561`) | Stable in a queue model, but 2,500 to 29,600 tx/s from one 2 s window to the next on real nodes. With retries they saw about 12 times their capacity, and a linear law's gain grows with that factor. Commitments also come in bursts, so the best window overestimated the throughput |
| Halving with each step of delay, over the mean throughput (`9b94045`) | Chosen. It settled at 21,000 to 25,700 tx/s on the same 12 cores, though with less load offered (40,000 against 64,000) |

A burst may queue for 1.8 s, since a retry costs 2 s. In a lasting overload the tolerated delay slides to 100 ms, or clients
would repeat every admitted transaction too.

### Which transactions

The sender is unknown before recovery, and one refusal blocks all of a sender's later nonces.

| Option | Weakness |
|---|---|
| At random | Blocks every busy sender at once, and then recovers their unexecutable successors |
| Recover first, then decide by sender | Each refused transaction costs a recovery on up to four nodes as it is retried. Estimated at 55% of the peak, and not built |
| Remember refused nonces, and refuse their successors | Low nonces are shared by many senders, so it opens new gaps. Not built |
| By gas price, then lowest nonce | Chosen. A threshold on the nonce refuses a suffix of each sender. New accounts win a tie, so an old account must outbid a flood of them |

### What wasted the capacity

The controller alone gave about two thirds of the peak. Each row is one run of 30 s, with the nodes pinned to some of a
machine's 32 cores. Clients retry after 2, 6, 14 and 30 s, each time on the next node, so twice the sustainable rate means up to seven
times as many submissions. The machine changed between rows, so small differences mean nothing.

| Commit | Added | Reference mix on 16 cores (sustains 45,000; 81,000 to 90,000 offered) | One rollup with Zipf senders on 8 cores (sustains 32,600) |
|---|---|---|---|
| `49b9a90` | The controller, the batcher's duplicate filter and the sender cache | 30,000 | 23,900 of 45,000 |
| not kept | A bound on the wait for recovery; the client batches retries every 20 ms | 22,500, and 30,800 with shorter delays | 19,900 and 20,000 of 62,500 |
| `d92095d` | RPC threads of their own on verifiers; I/O threads outrank computation; a node with many gapped transactions admits less | 29,100; 44,200 without retries | 22,100; 16,200 without retries |
| `10919ed` | 256 calls for each WebSocket instead of 64; no wait for execution while overloaded; link-time optimization | **51,500**; 49,700 without retries | 18,700; 19,300 without retries (a slower machine) |

1. **The queue was in the socket.** This was the main cause, and the last one found. A WebSocket ran 64 calls, and the
   client sends 500 batches a second, so no more than 128 ms of waiting was visible to the node. Batches that waited for execution
   later took 48 of the 64. The rest timed out at the client, which sent them to the next node, and all four nodes recovered stale copies. The
   clue was a run with retries turned off that still had 300,000 unanswered requests, and was the worst of all. After the fix there are none.
2. **Starved I/O threads lose hints.** A verifier that reads an announcement late fetches the batch from storage and pays for plain
   recovery. With priorities, fetches fell from about 10,000 to 2,000 for each verifier, and changes of batcher from 114-156 to 11-38.
   Throughput did not move, because of 1.
3. **Copies.** A gapped transaction ends up in four pools, which all release it. The batcher drops 3,000 to 135,000 copies in such runs.
4. **Retries of executed transactions.** After a 25 s halt at 15,000 tx/s, one rollup did not drain in 200 s: its nodes recovered 30,000 to
   68,000 senders a second only to answer "nonce too low". A slow chain now caches senders by hash. That halt was not repeated, so the cache has no figure.

The wrong guess was that the controller's constants mattered: a whole series tuned them. The gapped-share rule also has no figure of its own.

## What 0.2.0 missed

| Case, at `10919ed` or `a89b6fe` | Result |
|---|---|
| One rollup on 8 cores, uniform senders, no retries | 31,000 tx/s of 65,000 offered: 95% of the peak |
| The same with Zipf senders | 18,700 to 19,300 of 62,500 offered, on a machine whose 8 cores peak at 25,100: 74% to 77% |
| `overload.toml --rate-scale 0.5`: 125,000 tx/s into one rollup | The others' p99 is 1,033 ms, against 567 before the flood. Earlier commits gave 898 and, at 175,000 tx/s, 1,026 |
| The same with 4 I/O threads on every node | 899 ms, and 51,600 finalized tx/s instead of 44,200 |
| The same with nodes of its own for the flooded rollup | 706 ms, and 55,700 tx/s |

- A refusal costs about 8 µs, nearly all of it JSON-RPC and WebSocket handling. In a profile of the 8-core case, I/O threads had 36% of the
  CPU, and admission recovered about two senders for each executed transaction.
- The threshold is a quantile of each node's own arrivals. Nodes that see only retries therefore admit high nonces that are still
  gapped. One threshold for the whole chain is untried.
- The other rollups slow down most from 3 s into the flood, when retries reach the verifiers. Pool insertion, timers and the sender
  cache run on a verifier's two I/O threads, which all its chains share; the run with four suggests that as the cause. Moving that work
  to a job for each chain is the next step.

## Why a flood slowed the other rollups

The last guess above was wrong. We logged every task poll, job and wait for a thread that took over 15 ms, during
`overload.toml --rate-scale 0.5`. Pool work was under a tenth of the I/O threads' samples, but single polls took up to 885 ms.

- **A lock convoy.** Eight preparation jobs each took the pool's read lock once for each transaction. Every insertion then had to wait
  until all of them had been scheduled again. It did so on an I/O thread, and so did the task that submits for all chains.
- **Blocked job threads.** The same jobs ran at normal priority whenever the pool was large, and other chains' executions waited up to 100 ms for a thread.

A batch now looks up its transactions once, at normal priority, and signature jobs do not touch the pool. The lock is a mutex. Large
insertions run on a job thread, and timers and removals are done in bounded steps. An overloaded chain's signature jobs
have the idle scheduling policy. These changes and the controller below were built together and have no separate figures.

The others' p99 on an idle 32-core machine, with the flooded rollup's share of the CPU varied. It is 564 ms before the flood.
Each figure is one run of 20 s, of which 15 s are the flood:

| Variant | Others' p99 (ms) | Finalized tx/s, whole run |
|---|---|---|
| Chosen | 624, 623 | 48,100, 54,800 |
| 4 I/O threads | 622 | 53,500 |
| The overloaded chain's execution at low priority, and every chain's first admission job at normal priority | 612 | 48,700 |
| 3 idle-priority threads in a process instead of 16 | 589 | 41,400 |
| The three together, with 4 such threads | 585 | 48,200 |
| Preparation stays at nice 19, with 6 idle-priority threads and half the tolerated delay | 653 | 53,700 |
| No overload: 50,000 tx/s into that rollup | 584 | 44,100 |

So what remains, about one base block, comes from a machine with no idle core. Capping the flood removes it, but would also cap a
rollup that has its machines to itself. We kept the throughput.

## One controller, which limits a rate

The admitted share of 0.2.0 halved with each 40 ms of wait for recovery, so it changed severalfold from one request to the next. With
Zipf senders the nonce threshold is exponential in that share. Every dip blocked most busy senders, and every peak recovered their
unexecutable successors.

Each queue now limits the node to a rate: its throughput, times the tolerated delay over the actual one. That does not depend on how much
is offered, so a wave of retries does not disturb it, and a node with few clients refuses nothing. The recovery queue takes the cube
root of that ratio. The threshold comes from 8,192 samples instead of 1,024. Admission now recovers about 1.25 senders for each executed
transaction, instead of about 2.

Each of these showed in a trace of the controller:

| Observation | Change |
|---|---|
| Each verifier granted a new 1.8 s burst when the first retries reached it, and the delay swung between 0.6 and 2.7 s | The burst counts from the start of the backlog, which all nodes see |
| The operator's wait passed 1 s before it refused anything, and clients timed out | The overload begins at 400 ms, or at 100 ms if most transactions are gapped |
| A flood filled the base layer's cap on uncommitted input before the delay reached 1.8 s. Batchers then refused, and nodes resubmitted their pools | The tolerated backlog is at most 40% of that cap |
| The first estimate of a flood's delay was 6 s, because the throughput was still that of an idle chain | It is at most four times the backlog's age |
| Some runs fell to 55,000 tx/s with half a million repeats, and the nodes' arrivals always added up to 400,000/s | That was the load generator's one task for each chain. Retries now have their own |

### The limit for a single rollup

With the whole machine, one rollup with Zipf senders sustains 95,000 tx/s at a p99 of 593 ms, and peaks at about 105,000. Offered twice
the first rate, it finalizes about 80,000. None of these helped, in one run each at 180,000 to 190,000 tx/s:

| Variant | Finalized tx/s, with a 6 s ramp | The chosen design on a machine of the same kind |
|---|---|---|
| 4 idle-priority threads | 71,400 | 79,400 |
| 6, with half the tolerated delay | 75,600; 79,600 if preparation stays at nice 19 | 79,400 |
| Verifiers admit 15% of the operator's limit, which approximates one threshold for the chain | 68,100 | 75,200 |
| The limit falls with the square of the gapped share | 74,400 | 75,200 |

The machine is full. Retries raise the submissions to five times the capacity, and refusing them takes about 3 cores and the load
generator 2. Wasted recoveries take only 1.4. The admitted senders are also the rare ones, which share no trie paths and no terms
of a signature check. A cheaper refusal would need a JSON-RPC server of our own: jsonrpsee scans each request three times.

## Against 0.2.0

`ca4328a` and `c2baeea` alternately on one idle machine, three seeds, both with the new load generator:

| Load | Measure | 0.2.0 | Now |
|---|---|---|---|
| `overload.toml --rate-scale 0.5` | Others' p99, ms | 715, 768, 705 | 611, 598, 615 |
| | Finalized tx/s | 52,700, 50,300, 57,300 | 57,000, 60,300, 61,500 |
| `lanvale.toml` at 150,000 tx/s | Finalized tx/s | 79,200, 77,800, 88,700 | 78,400, 78,200, 87,100 |
| | Unanswered requests, millions | 4.8, 4.8, 0 | 0, 0, 0 |
| | Peak GiB | 33.5, 32.2, 30.8 | 26.9, 26.2, 27.6 |
| One rollup at 190,000 tx/s | Finalized tx/s | 73,800, 80,900, 76,000 | 80,600, 86,600, 84,300 |

The reference mix gains no throughput. 0.2.0 also does far better here than the 1,033 ms above, so part of that figure
came from the machine or the load generator.

Refunds continue under overload. One run at `3c6b567`, in which a fifth of the deadlines were 1.5 s, finalized 80,100 of
156,000 tx/s. Its four windows of 6 s had 292, 103, 73 and 55 refunds.
