# One peer's share of sequencing and storage

## Problem

A review of 0.4.0 found four ways for one registered peer to stop a rollup or its pruning, and one way to lose a batch.

| Input | Result in 0.4.0 |
|---|---|
| A sequencer that does not lead certifies one-byte batches with `min_anchor = 1` and a billion declared gas | No transaction on that rollup, and no leader change |
| An operator sends each batcher 10,000 unsigned items that declare a billion gas each (160 kB) | No transaction for 170 s |
| A sequencer uploads batches that have expired | 256 MiB stored in 4 s, and kept |
| A verifier offers an empty snapshot with block number 2^64-1 and height 0 | The prunable height falls to 0 for good |
| The same bytes are uploaded twice, and a node misses the second upload, which is ordered | It prunes its copy by the first upload's height |

The first four share a cause: a claim that nobody checks (deliveries, declared gas, a block number) decided a priority.

## The cap of a chain

0.4.0 ordered deliveries first, up to the whole cap, and transactions only below three quarters of it. Within each class it
sorted by each source's cumulative usage, computed again for every slot. Batchers refused transactions while the chain
was above three quarters, whoever had filled it.

| Option | Verdict |
|---|---|
| Check that a batch with `min_anchor` holds deliveries | Batch bytes never reach the leader, and valid but consumed deliveries would do as well |
| One pass over both classes, still sorted by cumulative usage | Not built. The sums start again at each slot, so a stream of small batches takes all room that a slow commitment frees, and a large batch never fits |
| Track each source's uncommitted usage | Not built. It needs a log of ordered batches for each chain that follows rollbacks, and a batcher that never leads sees only its own |
| **Start-time fair queuing**: a batch gets its position once, on arrival | Chosen: one number for each batch and flow, and nothing to roll back |

A flow is one uploader's transactions, or its deliveries. Deliveries lose their strict priority: under a flood they get an
equal share, and still the last quarter of the cap. The first batch that does not fit stops the selection, so it gets the
next room.

Wrong guess: that the sender of a certificate is its uploader. Sequencers that watch for censorship send overdue
certificates on. A lying sequencer that omits the leader thereby gets its batches into a correct batcher's flow. Forwarded
certificates are now marked, and share one flow (wire version 3).

## The batcher's queue

Each submitting node has its own queue, and a batch takes equal shares. That alone was not enough: the flooding node keeps
the chain at its cap, and the refusal at the cap applied to everyone. So the batcher now stops *cutting* at the cap, and
refuses only a node whose own queue is full. One batch may always wait for a slot, because another sequencer can keep
the cap full. An item above 2^24 gas, which no block executes, is dropped: otherwise one item fills a batch, and wins every tie.

## Uploads

An upload adds to its sequencer's debt, and a base block that orders its batches removes that. Above 128 MiB the node
refuses that sequencer. It forgives 256 kB/s, because a correct sequencer's batches expire too when all leaders are down.

Three cases would have charged a correct sequencer. Retries during an outage of the quorum repeat 4 MiB ten times a
second, so a stored manifest is signed again without a write. The slowest node can see the ordering before the upload, so
either may come first. A node whose repair is behind learns of orderings too late, so it charges nothing.

Deleting unordered batches was rejected: they share segments with ordered ones. The quota's worth is limited, since a
sequencer can also have garbage ordered within its share.

## Snapshots and copies

Coverage took the lowest height among the k highest block numbers. It now takes the k-th highest of each by itself; each
is then reached by a correct verifier. Repair now asks whether the segment of a copy is kept for that chain and ordering
height, which also covers equal bytes on two chains, and otherwise writes another copy.

## Results

In simulation, ten payments are final within 600 ms of the last one while another sequencer keeps the cap full, in four
shapes, and within 800 ms while the operator floods every batcher.

## Siblings searched

| Queue | Finding |
|---|---|
| A storage node's 256 waiting writes | One sequencer could fill it, and the others were refused. Writes now wait in order, bounded by each quota |
| Empty uploads | They cost a sync and no quota. Refused |
| Known certificates and slots | Already bounded for each sequencer |
| Preview subscribers | A slow one loses its subscription |
| The duplicate filter | A flood only shortens its window |
| Snapshots of a lying verifier | Bounded by the largest snapshot, 34 GiB, twice for each rollup, and kept after its removal if it overstates its position. Not fixed: the bound needs snapshots whose chunks are proved alone |
