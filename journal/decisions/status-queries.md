# Answering status queries from memory

## Problem

In `status-flood.toml`, a relayer outage leaves 100,000 payments open, and each is polled every second. On 0.4.0, local payments then
waited 50 s. Every lookup read each index run on disk, even for an absent id, and a hit scanned a whole block. That gave about 3,500
queries a second per core, on two threads for each chain. The runner's repeated polls sustained the backlog, but the node started it.

## Options

| Option | Verdict |
|---|---|
| More query threads | The peak of about 125,000 queries a second would need 35 cores |
| An index of all ids in memory | Unbounded: 30,000 entries a second |
| A stored row for each id | A random write for each transaction, and a new format, for queries that mostly concern the last minute |
| **An index of recent blocks, and a cache of disk searches** | Built |

The index holds each receipt's summary and each message's steps, so a hit reads no block. It has eight generations of 8 s or 16 MiB, and
is dropped after a minute without a lookup, so verifiers that nobody asks pay nothing. A cached search records the blocks that it covered,
and stays valid while the index covers every later block. That matters most for absent ids: clients poll a destination before the delivery.

## Results

The two parts were measured only together. On an idle 32-core machine, with the runner still polling again while a poll is unanswered,
the first run (seed 7101) passed with a local p99 of 1,090 ms during the outage, against a floor of 1,000 ms from the polling interval.

`npm run time-queries`, on an operator with 150,000 transactions and 7,000 deliveries, one run:

| Batches of 500 | µs of the node's CPU for each query |
|---|---|
| Messages of a random transaction | 3.6 |
| Status of a random delivered message | 6.3 |
| A new unknown id, which searches the disk's index | 8.1 |

That history was under a minute old, so the index covered it. The first query for an older id still decodes its block, as on 0.4.0,
and an unknown id costs more with more index runs. Neither was measured on a long history.
