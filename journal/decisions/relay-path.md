# Relaying from committed state

## Problem

A delivery should be ordered in the first slot after its header is finalized, although relayers, batchers and the nodes
that provide proofs may each be dead or lie. Relayers elsewhere lose a message when they miss its event, and make a backlog
worse by working on it twice.

## Design

A relayer holds every chain's channel records, and accepts them only when their root equals a committed outbox root. A queue
is open while its leaf count exceeds the consumer's count. Every failure, including a reorg, is the same case: the counts
did not meet in time, so the range is fetched again and takes the next route, of which the validators are the last.
Deadlines count finalized blocks and wait for the consumer's commitments, so neither a finality stall nor a slow rollup
causes a repeat.

## Uploading during the finality wait

`lanvale.toml` at 4,500 tx/s on a busy 8-core VM, `ab12b6c`, alternated, three seeds:

| `upload_before_finality` | p50 (ms) | p99 (ms) |
|---|---|---|
| `true` | 619, 670, 644 | 757, 828, 778 |
| `false` | 679, 673, 701 | 881, 837, 909 |

Two seeds gained about a block at the median and the third nothing. A reorg wastes the upload. Deliveries have batches of their
own, so that no transaction waits with them.

## Which header a repeated range cites

At first every range cited the newest header. A repeat therefore waited for finality again, and the batcher, which kept one
`min_anchor` per chain, would have held it that long even under an older header. Since `ab12b6c` the relayer remembers the
block that first committed each range, and the batcher orders deliveries per queue. Longest gap between completed payments,
in simulated time:

| Fault | Newest header (`d6294ab`) | First header |
|---|---|---|
| Batcher and leader isolated | 452 ms | 254 ms |
| Preferred relayer killed | 549 ms | 349 ms |
| Return to a restarted batcher | 147 ms | 51 ms |

## A feedback loop

On 24 VMs at 75,000 tx/s, with latency near 1 s, four relayers submitted 32,700 entries/s for 6,500 real ones. Reading the
code against that run gave three causes:

1. A batcher forgot a range after 12 blocks, of which a healthy one needs 9. Forgetting leaves a gap, which stops the queue
   until finality catches up, so a little delay became a stall.
2. The relayer's timeout was a fixed four blocks.
3. One late queue made every other relayer take over all of its producer's queues for 30 s.

`6e0d0df` gives the batcher 55 blocks, adds the decaying maximum of recent delays to the relayer's timeout, lets backups step
in one after another, and takes over a whole producer only if none of its queues moves. The three changes were not measured
separately. In simulation, with every attestation 300 ms late, four relayers now submit 200 entries for 200 messages. The
price is that a relayer which delays on purpose can add up to 1 s before another steps in.

The longer timeout exposed a dependency: it is also what confirms consumed ranges, and a range whose header left the proof
window first was dropped, which stalled its queue for 250 ms. It is now capped at a third of the window.

## One subscription per node

One subscription per chain made failover simple, and could not pass a connection's limit of 256. Chains now share a
subscription and leave it one by one. With 1,000 rollups at 3,000 tx/s on an 8-core VM, the two relayers use 0.14 cores
together and p99 is 675 ms.

## Backlogs

105,000 messages that expired while no relayer ran were refunded 4.45, 4.19 and 4.37 s after the relayers returned (8-core
VM, `mass-expiry.toml` with 500 tx/s of other traffic and the sends spread over 30 s).

All three runs failed that workload's `recovered` check, with a p99 of 21 to 23 s. The likely cause, which was not
confirmed: the whole backlog is ordered at once, rollup nodes refuse transactions while they execute it, and the workload's
clients retry only after 30 s. Pacing a backlog by the consumer's commitments would trade refund time for that; it was not built.

At 15,000 messages/s on one channel the relayers use 0.05 cores and the sequencers 0.27. That rate was sustained with a p99
of 2.0 s while other work held 24 of the 32 cores; most of the delay was in the rollup nodes' admission and execution.
