# WRONG-6: unresolved messages were unknown by id after a snapshot

Found by a model tester of 8b6a3d3 (RPC). They were found by nonce only.

**Cause.** The outbox index stopped at the first entry that had its block, but a node keeps the blocks from before a snapshot.

**Fix.** It stops at the first entry from the earliest block on.

**Test.** `an_unresolved_message_of_a_skipped_block_is_found_by_its_id`. The tester's case `rpc/unresolved-message-not-found.mjs` passes.

**Cost.** The older entries count towards the index's million.
