# Speculation and rollback on a rollup node

## Problem

A payment waits for finality twice, and each wait starts when a commitment lands. A verifier that first learns of a
slot from the base layer can attest only for the next base block, which adds one block time to both waits: 100 ms on a
500 ms floor, and 4 s with 2 s blocks. So nodes execute slots before the base layer has them. The sequencers that
announce those slots may all lie, and the base layer itself can reorg.

## Options

| Option | Rollback | Verdict |
|---|---|---|
| Execute base inputs only | After reorgs | Misses the latency floor by construction |
| A tree of results, one branch for each competing slot | Choose a branch | An equivocating leader decides how much every node executes |
| One list of results, compared with one list of inputs by input hash | Truncate the list | Chosen |

The first two were rejected by argument and not built.

The list of inputs is rebuilt, never patched: the base layer's inputs, then the previews of the current epoch above the
base layer's slot tip. A reorg, a new epoch, a forced block and a lost slot are then one case: the hash at some block
number changes. States are immutable, so rollback drops references and has no undo log that could be wrong.

## What a lying sequencer can cost

The first version treated a preview like a base input, and fetched its missing batches from the storage group. Reading
it again showed that invented digests would each start a retrying fetch and take all 128 fetch permits, so that batches
which really are ordered would queue behind them. The tests had not caught it, since they alter a few slots only. Now:

- Only a base input causes a fetch. A preview runs if its batches were announced, and otherwise waits.
- Each sequencer has its own 32 MiB budget of announced and unordered batches, so it cannot displace the others'.
- Previews are held to the base layer's cap on uncommitted work, and expire with their anchor.
- An execution error halts a chain only once the failing input is finalized, since a preview can name any anchor.

The worst a liar achieves is the latency of the first option, plus wasted CPU within those bounds.

## Which blocks a verifier attests to

The base layer needs k signatures on one block. "Attest to the newest block" fails when verifiers skip differently: one
signs 10 and 12, another 11 and 13, and nothing commits although both are fast enough. "Attest to every block" makes a
verifier that lags hash every block, exactly when it has no CPU to spare. A verifier therefore signs every block while
its backlog is at most three, and otherwise the block number in its backlog with the most trailing zero bits. Any two
verifiers meet at round numbers without exchanging a message. A unit test checks this for speeds of 2 to 29 blocks per
hash.

An operator does not attest. It hashes once per commitment, and starts when the commitment appears on the base layer, so
the hash is ready before the finality wait ends.
