# One batch for each base block

## Problem

Batches were cut every 20 ms and slots signed every 25 ms, with no regard to the base layer's 50 ms blocks. A busy rollup
made two blocks for each base block. Each was executed four times, hashed and attested three times, and the base layer
used one. Each of the 150 uploads a second cost four disk syncs and about 20 signature operations. A batch also waited
13 ms for its slot, whatever its phase.

## What decides latency

A base block is built at T, and its header reaches the sequencers at about T + 11 ms. The leader must sign a slot then,
because that header makes deliveries usable, and they have until T + 50 to be executed and attested. So one slot for each
base block is fixed. Any other slot only helps the transactions that it gets into an earlier base block.

## Options

1. **Free-running intervals**, as released.
2. **Cut when the header arrives.** Not built: the slot would wait 6 ms for certificates, and the verifiers' signature
   checks would then be inside the deliveries' 39 ms.
3. **Cut just before the header is expected.** Each batcher estimates the headers' phase on its monotonic clock, from the
   earliest recent arrivals, and cuts 1.5 mean certificate times before it. Signatures are checked during the consensus
   round. The leader collects certificates for 12 ms or until the header, so a late certificate or header costs one
   extra slot instead of a whole interval. An idle batcher cuts at once, and one with a nearly full batch cuts again early.
4. **The same with two cuts for each block**: `batch_interval_ms = 25`, `slot_interval_ms = 5`.

## Measurements

`lanvale.toml` at 30,000 tx/s on 32 cores, 9 s, not audited, one run each. The last three rows are one program, which
also has the cheaper hint check of [sender-recovery.md](sender-recovery.md).

| Batch, slot (ms) | Rollup blocks executed | Cores | Cross-rollup p50 | p99 |
|---|---|---|---|---|
| 20, 25, free-running (22c56b5) | 53,800 | 18.9 | 540 | 587 |
| 16.7, 25 | 52,000 | 18.2 | 537 | 588 |
| 25, 5 | 56,800 | 17.7 | 534 | 595 |
| 50, 12 | 31,000 | 17.0 | 545 | 588 |

The second row was meant to be the last. An older runner had written its own defaults into the nodes' settings.

The same with 1.2 million wallets for 6 s, one program, three seeds in rotation:

| Variant | Cores | p50 | p99 |
|---|---|---|---|
| 50, 12 | 14.6, 14.8, 15.3 | 543, 544, 543 | 588, 606, 579 |
| 25, 5 | 16.5, 16.8, 16.5 | 529, 535, 529 | 589, 579, 569 |
| 50, 12, and operators submit every 10 ms instead of 4 | 15.0, 15.3, 14.8 | 547, 548, 546 | 583, 607, 580 |

At 60,000 tx/s, on later code and beside 2 to 3 cores of other work, one run each: one cut took 19.4 cores with p99 677 ms,
and two cuts 20.3 cores with 663 ms.

## Decision

One cut for each block. It saves 1.7 cores against two cuts, for 12 ms at the median and about as much at p99. A network
with CPU to spare can set the other values. The `batch` stage now reads 49 ms, because it times the oldest transaction of
a batch; the `slot` stage fell from 13 to 6 ms, and `certificate` rose from 4 to 6.

Submitting less often saved the sequencers 0.07 cores, which the total does not show, and cost 4 ms. It was dropped.

With rollup blocks twice as large, a rollup that needs more than about 38 ms to execute and hash one misses the base block,
for its deliveries too.
