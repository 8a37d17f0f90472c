# SEC-15: one verifier's oversized snapshot exhausted an importer's memory (partly fixed)

Found by a model tester of 8b6a3d3 (byzantine).

## How it showed

A verifier listed one chunk 16,384 times. Even after its revocation, a new replica passed 3 GiB.

## Cause

A snapshot can be checked only as a whole, and the one with the highest claimed block was downloaded first, up to 8 GiB.

## Fix

The first chunk must prove a newer block. The expected size is twice what a threshold of stored snapshots reach, plus
192 MiB. A larger stored snapshot is tried last, and only after two failed replays. A peer that exceeds it is tried again
after all other sources, with four times the limit. Refusing repeated chunks was rejected: distinct ones would do as well.

Still open: while no correct source works, a node downloads the oversized snapshot. A bound needs chunks that are proved alone.

## Elsewhere

A peer's stream had the same defect.

## Tests

`a_stored_snapshot_that_is_far_larger_than_the_others_is_not_downloaded` and
`a_peer_that_sends_an_oversized_snapshot_is_left_for_another` fail without the fix.
`an_oversized_snapshot_is_not_downloaded_whole_while_every_other_source_fails` is expected to fail. The tester's case
`byzantine/repeated-chunk-exhausts-memory.mjs` passes.

## Cost

A snapshot above 192 MiB without stored ones to compare with, as the ledger's, is partly downloaded more than once.
