# Admission and overload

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

## Throughput under overload: the goal is missed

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
The next thing to try is a window of admitted and uncommitted transactions, sized from the measured commit rate.

## Weaknesses

- Refusal is all or nothing for a chain, and does not prefer the transaction that would close a gap, since its sender is
  unknown before recovery. With skewed senders, throughput under sustained overload is therefore well below the peak.
- The pool is bounded for each chain, not for the process.
