# LOSS-16: a restart during a backfill left a permanent gap on a pruned network

Found by a model tester of the fixes after `8b6a3d3` (operations).

## How it showed

The validators had retention, and a verifier had none. After a short outage it loaded a snapshot, and was restarted before its backfill
ended. It stayed at `earliestBlock: 357`, and no longer served the logs and messages of its earlier blocks.

## Cause

The state from which a backfill starts was only in memory, and the first attempt consumed it. Any later one started at the genesis, whose
inputs were pruned.

## Fix

An import first copies the stored state under other keys, and every backfill starts from that copy. The copy is deleted when no block is
missing, or before the node prunes any.

A backfill is slow, so the validators could also prune the skipped inputs before it reaches them. A node without retention that has a
state therefore replays, however long that takes, once a validator reports that it has pruned. It loads a snapshot only if the replay fails.

## Elsewhere

An older gap in an outbox made the backfill of the blocks fail. It now waits for a later pass from the genesis.

## Tests

`a_backfill_continues_after_a_restart_although_the_earlier_batches_are_pruned` and `a_node_without_retention_skips_no_block_on_a_pruned_network`
fail without the fix. The tester's script waits for a snapshot that the node no longer loads. Its port restarts the node when it decides either
way, and also requires a skipped block's receipt. It passes.

## Cost

A second copy of the chain's stored state until the backfill ends, and a slower catch-up of such nodes on a pruned network. A gap that
already exists there stays.
