# KNOWN-9: the store keeps every journal

**Found by** a model's fault search: with a retention, after five cycles of sending messages, pruning them and changing only local state, no journal was deleted any more.

**Cause.** fjall deletes a journal once each keyspace has a table with an entry as new as its last write there. A compaction had dropped that write, a tombstone.

**Fix.** See [costs of age](../decisions/costs-of-age.md). **Test.** `a_keyspace_whose_last_writes_are_removals_does_not_keep_the_journals`, which fails without the fix.
