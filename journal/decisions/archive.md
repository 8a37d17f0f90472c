# The archive

## Problem

A network that keeps everything fills a storage node's disk in days at the reference load. A network that prunes could no longer be
audited from its genesis, and could not prove an old payment's outcome. [The guide](../../docs/operating/archive.md) describes what was built.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who exports | A role of its own, with no state but its key. A signed manifest in the archive says where it resumes | Each storage node: it holds only its group's batches, and every member would need credentials |
| The gate on pruning | The archivers' signals bound the certified floor. A signal follows the read-back, and falls when a scan finds damage | A local check in each node. The nodes would prune at different heights, and the floor would promise nothing about the archive |
| Finding an object | Segments end at a multiple of 128 blocks or after 32 MiB, and are named by their first height | Listing, which is slow, and needs another permission. An index, which is a second thing to keep consistent |
| Trust | None. A segment carries its registry and its finality proof, and each batch is checked against its digest | Checksums alone, which do not show an alteration |
| Compression | zstd level 3 over each chain's batches in a segment: 151 bytes an item. A replica downloads only its rollups | Level 1: 159. Level 9: 146. [More figures](batch-compression.md) |
| Feeding a replica | It replays the archive in the foreground, and resumes after a restart | Serving the archive through the wire protocol, which asks for batches by digest and so needs an index. A backfill, which starts from a snapshot |
| A network that has pruned already | The archive's origin holds the snapshots at the floor, as the responses that a node would have received | A second format for snapshots |
| `object_store` | 0.12.5, which rebuilt only `ring` and `rustls` | 0.13 changes features of `futures-util` and `rand`, and 0.14 also of `libc`, which rebuilds everything. 0.12 does not sync files, so the exporter does |
| The tests' S3 server | `s3s-fs` from crates.io, which checks signatures. Its build takes 3.5 CPU-minutes | `moto` is a mock. A conda-forge package needs micromamba, which users may lack |

Credentials are always explicit. The client never asks a metadata service.

One segment that is damaged and that no source can repair stops pruning until the archive is replaced. That is deliberate: a full
disk gives days of warning, and lost history gives none.

## The audit

The audit kept every state in memory, and could not resume. It now uses the nodes' state store, and commits a checkpoint every 2 s.
On 12 reserved cores of a shared machine, without LTO, with 1 million wallets, and including the load of the genesis:

| | Transactions | Seconds | tx/s |
|---|---|---|---|
| In memory, from validators | 1,471,044 | 9.0, 10.0 | 164,000, 147,000 |
| On disk, from validators | 1,134,839 | 9.4, 9.0 | 121,000, 127,000 |
| On disk, from a directory archive | 1,134,839 | 8.4 | 135,000 |

The rows come from two different runs of `lanvale.toml`, so they do not give a ratio. `scripts/measure-audit.sh` repeats them.
The goal of 400,000 tx/s was missed. One thread executes each rollup, and the reference load has one hot rollup.
The last row takes 38 µs of CPU time a transaction, and keeps only 6.5 of the 12 cores busy. Its profile is flat: no function exceeds 6%.
So the goal needs both 15 busy cores and a shorter serial path.

## What went wrong

- The first design read the whole archive again after one damaged segment.
- The first origin assumed that validators and storage nodes had pruned alike. The data that release 639ee01 really leaves has every
  base block and lacks the batches. Only the test on that release's recording showed it.
- The first read-back did not compare the segment's last height with the exported one. A review found it.

## Limits

- Gaps between several archives are not bridged.
- The audit stops at the first violation, on every chain.
- Snapshots from before rules version 4 are not certified, and cannot start an archive.
