# Snapshots whose cost follows the changes

[Certified snapshots](certified-snapshots.md) have replaced this design.

## Problem

A storage node deletes batches only below a snapshot. Verifiers uploaded whole snapshots at 5 MB/s, so a round of uploads
took longer as the state grew, and the batches waited. In 30 minutes of the reference load with a retention of two minutes,
batches went from 0.9 to 3.3 GiB ([retention.md](retention.md), run 2). Without the pacing they were flat, but traffic and
p99 grew instead. An export also held the whole state in memory, once as entries and once encoded.

## Options

| Option | Verdict |
|---|---|
| A higher rate, or compression alone | Moves the limit by a constant. Traffic or retained batches still follow the state |
| Chunks by key range, and skip the unchanged ones | Keys are hashes, so a minute's writes touch every chunk |
| A whole snapshot, then changes until they outweigh it | The whole upload still stops pruning while it runs, and needs twice the space |
| **Changes, plus a rewrite of the oldest key ranges** | Built |
| Equal chunks from all verifiers, so that storage keeps one copy | Would save two thirds of the space. All verifiers would have to checkpoint at the same blocks, and return to one layout after a restart. Not built |

The first three were rejected by reasoning, apart from the two rates above.

A snapshot is a list of compressed groups of entries, in which a later entry replaces an earlier one. Keys are never
deleted, so there are no tombstones. Each upload appends the keys that changed, and replaces the oldest key ranges, three
bytes for each byte of changes. Changes that are older than every range are dropped. An upload thus costs four times its
changes, and a snapshot has at most a third more than the state. A factor of 2 would give three times and a half more.

Storage nodes needed no change: they already kept chunks by hash, and asked only for those that they lacked. After a restart
or a failed upload, a verifier sends everything once.

The changed keys come from the checkpoints, which compress what they write into memory. A set of keys alone would need a
random read of the store for each one, and a block number beside each stored value would still need a scan of the state.

## Results

The reference load on six machines. One run each, with other seeds; the second lasted 20 minutes.

| Around minute 18 | Whole (run 2) | Incremental (`b30e90c`) |
|---|---|---|
| Batches on a storage node, MiB | 2,617, rising | 1,075, the same since minute 4 |
| Snapshots on a storage node, MiB | 3,512 | about 2,400 |
| Memory of a verifier, MiB | 6,958 | about 6,000 |
| Bytes for each key, sent to a peer | 72 | 39.0 (684 MB for 17.5 million keys) |

A key is a 32-byte hash, of which sorting could save about 3 bytes, and a typical value needs 1 to 8. So LZ4 is within about
a fifth of the floor, and a format of our own was not worth it.

## Found on the way

- The snapshot of a replaced verifier stayed on the storage nodes for good. It is now deleted once the current verifiers'
  snapshots cover it.
- More and smaller chunks needed a higher limit on their number, which would have let one lying verifier store 128 GiB for a
  rollup. The limit on their size fell accordingly.
- An empty storage node still copies all three snapshots at 25 MB/s before it is ready, which took 135 s at minute 15.
