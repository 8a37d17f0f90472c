# STUCK-35: a storage node without retention waited for a dead peer

Found by a model tester of the fixes after `8b6a3d3`.

## How it showed

It returned after its peers' retention, with one of them down for good. It stayed unready, and repaired no later batch.

## Cause

Since the fix of LOSS-7, repair left out an old batch only once every member had answered, and stopped until then.

## Fix

Once a quorum lacks a batch that snapshots replace, repair stores a gap: its progress at that point, and the silent peers.
It continues without asking them, and returns to the gap when one answers. The node is unready meanwhile, unless each
silent peer is known to prune. It learns that from the peer or from f+1 members (`ListPruningNodes`, a new method), and stores it.

Being ready with any gap was rejected: an operator would then rebuild the silent peer, which is LOSS-7.

## Elsewhere

Skipping pruned base blocks waited for every validator in the same way, and now uses the same gap.

## Tests

`a_member_without_retention_passes_a_silent_peer_and_returns_for_its_batches` fails without the fix. It covers a pruning
and a keeping peer, pruned batches and pruned blocks, and a restart. The tester's script passes, and so does the case of LOSS-7.

## Cost

Each storage node asks its group and the validators every 5 s. A returning peer makes the node unready until it has compared
the blocks since the gap again. If a peer without retention is down for good, the node is unready until that peer is started, even with an empty disk.
