# STUCK-43: a replay retried a pruned base header for ever

A lead of a model tester of 8b6a3d3, from reading. It was reproduced in simulation only.

## How it showed

A node came back with a state from just above the validators' earliest height. Its next input held a delivery under an older header.
The node stayed unready, although its peers had snapshots.

## Cause

A replay waited for a missing header without end, and only a failed replay leads to a snapshot.

## Fix

A failed fetch of a header ends the replay, as one of a block does.

## Elsewhere

Live execution has the same wait, which ends when its input leaves the window. Its batch fetches do too.

## Tests

`a_replay_that_needs_a_pruned_header_ends_in_a_snapshot` fails without the fix.

## Cost

A short outage of all validators at that moment can make a node load a snapshot that it did not need.
