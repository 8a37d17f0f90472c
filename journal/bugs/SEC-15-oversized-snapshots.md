# SEC-15: one verifier's oversized snapshot exhausted an importer's memory

Found by a model tester of 8b6a3d3 (byzantine).

## How it showed

A verifier listed one chunk 16,384 times. Even after its revocation, a new replica passed 3 GiB.

## Cause

A snapshot can be checked only as a whole, and the one with the highest claimed block was downloaded first, up to 8 GiB.

## Fix

The first chunk must prove a newer block. The expected size is twice what a threshold of stored snapshots reach, plus
192 MiB. A larger stored snapshot is tried last, and only after two failed replays. That first fix still let a liar
supply 8 GiB while no correct source worked.

Storage nodes now apply the same limit to the distinct chunks of an offer (KNOWN-9). So a larger stored snapshot is tried only
if f+1 members list it and it repeats at most 96 chunks. Peers that exceed the limit get four times as much only if a
threshold of them do, or f+1 validators for the ledger.

One case cannot be bounded: the rollup's input is lost, storage holds no threshold of snapshots, and one peer offers a large
state. That exceeds L3, and the peer may hold the last copy, so the node downloads it.

## Elsewhere

A peer's stream had the same defect.

## Tests

`a_stored_snapshot_that_is_far_larger_than_the_others_is_not_downloaded` and
`a_peer_that_sends_an_oversized_snapshot_is_left_for_another` fail without the fix.
So do `an_oversized_snapshot_is_not_downloaded_whole_while_every_other_source_fails` and
`a_lone_peer_cannot_raise_the_size_limit_while_every_other_source_fails`. The tester's case
`byzantine/repeated-chunk-exhausts-memory.mjs` passes.

## Cost

A snapshot above 192 MiB without stored ones to compare with, as the ledger's, is partly downloaded more than once.
