# WRONG-58: a final message was null while its block was being restored

**Found by** the promise check: seed 913, shard 3/4, with `state-on-disk.toml`. One of 906,715 answers was wrong.

**Symptom.** A verifier had loaded a snapshot at block 2,757. `interlane_getMessageStatus` for a delivery in block 2,756 took 344 ms, during which the backfill ended, and returned null.

**Cause.** Before `confirm_lookup` reports missing history, it searches again: if the hash is a known message's id, a lookup of it as a transaction is rightly null.
That second search found the block that the first had missed, and so confirmed the null. Every lookup by hash shares this code.

**Fix.** The second search counts only if no backfill has written since the query began. Otherwise the answer is error 4444, and the next query finds the block.

**Failed attempt.** We first suspected that `earliestBlock` was read after the search. A query already keeps its initial value.

**Test.** `a_message_whose_block_is_restored_during_a_query_is_not_denied` returns null without the fix.

**Cost.** During a backfill, a lookup of a message's id as a transaction can get 4444 instead of null.
