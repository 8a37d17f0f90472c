# One model of the slot chain, and timeouts in base blocks

## Problem

A leader can die, pause, be cut off, equivocate or censor, and a reorg can drop its slots or the block that elected it.
Certified batches must be ordered again in their original order, or each sender's later nonces are skipped. The goal for
the stall is 500 ms, and sequencers keep nothing on disk.

## Who remembers a batch

| Option | Result |
|---|---|
| Rollup nodes submit again | Needed in any case, but it waits for their timeout and repeats the upload |
| Each batcher sends its certificates to the new leader | Loses those of the dead leader, which is a batcher too |
| Certificates and slots go to every sequencer that may lead | Built |

Each sequencer derives one chain from what it holds: the ancestors of the base layer's slot tip, then the current
leader's slots that extend it. A batch is unordered exactly while that chain lacks it. After each base block the last few
slots are undone and derived again. A lost slot, a new epoch, a reorg, and a reorg that brings back an old epoch have no
code of their own, and the function that fills the leader's next slot tells the voters what it should have ordered.

## When to vote

Silence is three base blocks without a slot. Counting what the base layer accepted covers a leader that talks to its peers
but reaches no validator, and accuses nobody when the base layer or the voter is the one that stalls. The leader signs a slot
on every base block, so an idle network looks healthy.

| Fault | Longest gap between completed payments |
|---|---|
| None (simulated) | 51 ms |
| Leader killed, or isolated (simulated; it is also the only active batcher) | 248 ms, 249 ms |
| Leader shows one peer other slots (simulated) | 55 ms |
| All of `failover.toml`, 8-core VM, 8% of the rate, one run | 406 ms |
| `failover.toml` at full rate and 60% length, quiet 32 cores, `6ab803f` | 305 ms |

250 ms is five blocks: three empty ones, the one with the votes, and the new leader's first. Two empty blocks would save
50 ms, and end an epoch after any 100 ms pause of a healthy leader; that was not tried.

## What was wrong at first

- **Blocks alone are too slow a clock.** With 12 s blocks (`slow-blocks.toml`) a killed leader gave a cross-rollup p99 of
  107 s against a floor of 72 s. The leader now also signs a slot every 250 ms, and three missed ones cause a vote, so the next
  block opens the epoch: 74.6 s (3% of the rate, busy machine, one run).
- **One lost notification looked like censorship.** The voters never learned that the slot's batches were ordered. They
  now record the gap, whose hash the base layer fixes, and ask for the slots. Believing a late slot without that hash
  would let a leader censor by claiming to have ordered a batch long ago.
- **A restarted sequencer voted on every block for 15 s** (about 300 votes, seen only in the counters of a run that
  passed). It learned a manifest from the slot with its deliveries, and took the manifest's transactions, ordered before its
  start, for censored. It now ignores certificates older than itself: 136 votes to 0 in the regression test.
- **Unverified certificates counted as backlog.** Signatures are checked on first use, so one forged certificate that
  declared unlimited gas made the other batchers refuse that rollup's transactions. Only verified ones count now.

## Batch and slot intervals

`lanvale.toml` at 4,500 tx/s on an 8-core VM that the nodes kept 80% busy, `ab12b6c`, settings alternated, three seeds:

| Batch, slot (ms) | Cross-rollup p99 (ms) | Validator cores | Sequencer cores |
|---|---|---|---|
| 10, 10 | 757, 828, 778 | 1.74 to 1.75 | 0.46 to 0.49 |
| 10, 2 | 806, 886, 920 | 1.76 to 1.84 | 0.48 to 0.50 |
| 25, 2 | 755, 794, 820 | 1.58 to 1.67 | 0.40 to 0.41 |
| 25, 25 | 814, 759, 718 | 1.54 to 1.59 | 0.39 to 0.40 |

The guess was that a 2 ms slot interval would save 4 ms. It lost 50 to 140 ms: on a busy machine the extra signatures and
wake-ups cost more than the wait. Longer intervals were no slower within the noise, so batches are cut every 20 ms. An
idle machine pays for that: the slowest simulated payment went from 513 to 530 ms.

[batch-schedule.md](batch-schedule.md) later replaced both intervals.

## A leader that comes back too soon

In a rolling restart at 30,000 tx/s, restarting the leader gave a p99 of about 2 s, where killing it for good gave 0.8 s.
It was back before the votes had ended its epoch, so it went on leading, without the certificates that had been shared
meanwhile. It ordered newer batches first. Their nonces were skipped, and came again only after the timeouts of rollup nodes
and relayers. The first guess had been its lost queues as a batcher, but the delay is the same when it batches nothing.

A sequencer that starts as the leader of a running slot chain now stays silent for the silence timeout and three more
blocks. The others replace it, and if they cannot, it leads after all. Slowest payment in simulated time, in ms:

| Outage (ms) | Leader only: before | Now | Leader and batcher: before | Now |
|---|---|---|---|---|
| 30, 60 | 1,090, 2,147 | 750 | 2,268, 2,248 | 1,186, 1,190 |
| 90 to 180 | 2,043 to 2,148 | 750 | 2,188 to 2,314 | 751 |
| 240 and more | 750 | 750 | 750 | 750 |

## Limits

- With one of three sequencers left there is no majority, and recovery takes up to two `leader_timeout`s.
- Two earlier limits are gone. A batcher's outage of 60 ms or less delayed payments to 1.2 s, because no request failed in it
  ([planned-restarts.md](planned-restarts.md)). And every sequencer received every slot ([busy-rollups.md](busy-rollups.md)).
