# LOSS-23: a node without retention withheld the proofs that it had copied

Found by a model tester of the fix of LOSS-4, which introduced it.

**How it showed.** On a pruned network, verifiers without retention were rebuilt in turn, and then an operator with retention. It was ready without the
proofs of a message that was a minute old, although every verifier had them.

**Cause.** A node without retention gives a peer no entries that are older than the peer's retention. Copied entries have the timestamp 0, so all
of them counted as too old.

**Fix.** A copied entry never counts as too old. Only that check and pruning read the timestamp.

**Test.** `pages_from_a_peer_restore_the_proofs_that_a_snapshot_skipped` now checks it. It fails without the fix.
The tester's script passes.

**Cost.** A rebuilt node with retention can copy more from such a peer than it needs, up to all that the peer has copied. It is unready meanwhile, and
prunes the entries after one retention period. That time was not measured.
