# A rebuilt validator holds every block that is still needed

## Problem

On a devnet with `retention_ms = 6000`, two verifiers were stopped, and each validator was wiped in turn, waiting for
`/ready`, for three rounds. The heights from which the rebuilt validators continued were 1792, 1792, 2048, 2048, 2304,
2304, 3584, 3584, 3840, 3840, 4096 and 4096. The verifiers, whose disks were intact, never became ready again.

A joining validator took "the oldest usable snapshot", and the oldest one was never usable. Its download includes a
certified header, from which the consensus library continues, and that header came from the archive, which prunes up to
and including the snapshot's height. So every second rebuild moved the start of history by 256 blocks.

## Options

| Option | Verdict |
|---|---|
| Prune 256 blocks less | Hides the loss for one round |
| Store a certified header with the oldest snapshot | Works, but data pruned by 0.4.0 has none |
| **Take the certified entry from the log** | Built. The log keeps 255 more entries. No stored format changes, and an answer shows that the peer still has the block that the library will fetch |
| Ask the storage groups what is needed, on every rebuild | Validators are often the storage nodes, and a halted log gives no checkpoint with the registry. Kept as the fallback |

The start is now bounded from above as well. Among the f+1 peers that have pruned most, one is correct, so nothing below
the lowest of their heights is needed. A later snapshot is taken only if the storage groups confirm that it is safe. That
covers one peer that lies low while the correct ones have different retentions.

In the same devnet run with the change, all twelve rebuilds continued from 1792, and the waiting payment executed once the
verifiers returned.

## Siblings

| Sequence | Finding |
|---|---|
| Rebuild a validator without retention while two peers have pruned | It skipped after 1 s without an entry, although the third had everything. Two such rebuilds lost the audit's history. It now waits 30 s for each entry unless every peer has pruned it |
| A peer lists only its newest snapshot | With two holders needed, it could raise the start. It cannot pass the bound above |
| Report ready while the archive lags | Not ready with more than 256 finalized blocks unstored |
| Report ready while no peer hears the votes | Blocks arrive on the peers' connections, so a validator with wrong addresses looked current. It now needs 2f connections of its own |
| Prune by an old registry while catching up | Safe: the height is also bounded by what is archived, and later rollups have only later blocks |
| Move validators in turn | See [finding moved validators](finding-validators.md) |

The fallback assumes that the ledger's commitment is less than 256 blocks old. It has no test of its own.
