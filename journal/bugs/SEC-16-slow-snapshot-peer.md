# SEC-16: one slow peer held up a rebuild

Found by a model tester of 8b6a3d3 (byzantine).

## How it showed

A peer sent 2 MiB every 9 s, and could keep a rebuilt node unready for 10 hours.

## Cause

Sources were tried one at a time, with a timeout only for each chunk.

## Fix

After 15 s the next source starts beside the running one, and that delay doubles. Once only peers remain that are slower
than another source's answer, the attempt ends. A lone slow source is never cut off, so a narrow link still works.

## Elsewhere

Chunks of stored snapshots were already hedged between the members of the group.

## Tests

`a_peer_that_sends_a_snapshot_slowly_does_not_hold_up_a_rebuild` fails without the fix. The tester's case
`byzantine/slow-snapshot-peer.mjs` proved nothing after the fix, because its mock failed at the first chunk's proof. Its
port fetches a correct snapshot, sends that at once as the start of the first chunk, and then a chunk every 9 s. A rebuild counts only if
the importer keeps that subscription for 3 s. The port passes.

## Cost

A correct download of over 15 s starts further exports, and holds their partial copies in memory.
