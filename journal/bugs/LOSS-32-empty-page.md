# LOSS-32: a peer that was still copying ended a node's copy for good

Found by a model tester of LOSS-4's copy of blocks.

**How it showed.** After outages in turn, a verifier stayed ready with a gap that both peers could fill. Later rebuilds lost those blocks.

**Cause.** An empty page counted as final.

**Fix.** A node asks again, at most 5 s apart, until it has a block from before its retention or one retention period has passed.

**Test.** `verifiers_that_lack_blocks_are_asked_again`. The tester's script passes. It failed with a first version, which waited 10 s between attempts, and joined a peer's stored blocks only at its next one.

**Cost.** One request to each verifier every 5 s while a gap remains, for ever on a node without retention.
