# SEC-31: one storage node blocked snapshot loads with an invented key

Found by a model tester of 8b6a3d3 (the core).

## How it showed

A storage node listed a snapshot under a random key, and sent its 16,384 one-byte chunks slowly. New replicas and rebuilt
nodes stayed unready.

## Cause

An import checked a descriptor's signature, but not its signer, and nothing else until the end of the download.

## Fix

A snapshot is a source only if a current verifier has signed it, or f+1 storage nodes list it. Its first chunk must prove
the descriptor's block. See also SEC-6, SEC-15 and SEC-16.

## Elsewhere

Storage nodes already checked the signer before they copied a snapshot.

## Tests

`a_snapshot_that_one_storage_node_lists_under_its_own_key_is_not_downloaded` fails without the fix. The tester's script
passes, for a new replica and for a full rebuild.

## Cost

None known.
