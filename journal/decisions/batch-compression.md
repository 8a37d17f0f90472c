# Compressing batches

## Problem

Batches are most of a storage node's disk. The goal was 140 bytes a transaction, from 224, with unchanged digests.

## Options

The sample is what release 639ee01 stored for `lanvale.toml`: 437,845 items in 16,794 batches, at 254 bytes an item. The figure of
224 came from a workload with three rollups. All sizes are bytes an item.

| Unit of compression | zstd 1 | zstd 3 | Higher levels |
|---|---|---|---|
| One batch | 168, in 0.83 µs | 165, in 1.33 µs | 164 at level 6, 163 at level 12 |
| One batch, with a trained dictionary | 161 to 166 at any level tried | | |
| Groups of 32 KiB | 158 | 155 | |
| Groups of 128 KiB | 154 | 150 | |
| Groups of 1 MiB | 151 | 143 | |
| One chain's batches in an archive segment | 159 | 151, in 0.95 µs | 146 at level 9 |

No option reaches 140. Signatures, hashes and addresses do not compress.

## Decision

Each batch is one record with zstd level 1, since an upload waits for it. The digest covers the uncompressed bytes, and records of
the earlier version are still read. Groups would save another 6 to 15%, but a read of one batch would decompress its whole group,
and segments would have to be rewritten in the background. A dictionary saves at most 4%, and becomes part of the format.

## Result

A run at 18,000 tx/s with 1,134,839 transactions left 192.5 bytes a transaction on a storage node, with all framing, and 185 in the
archive, with the base blocks. Uncompressed runs left 264 at 30,000 tx/s. A lower rate makes smaller batches, so the two figures do
not give an exact ratio. **The goal was missed.**

A first measurement came from an overloaded run, at 278 bytes, and was discarded: overload changes the batches' sizes.
