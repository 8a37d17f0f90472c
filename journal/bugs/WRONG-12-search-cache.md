# WRONG-12: hashes stayed unknown after their block was restored

Found by a model tester of 8b6a3d3 (RPC). They kept error 4444 during a backfill.

**Cause.** A cached search was valid until the earliest block changed, which happens only at a backfill's end. That number was also read after the search.

**Fix.** Each write of a backfill changes a version, which is read before the search. No search during a write is cached.

**Test.** `a_backfilled_block_is_found_although_an_earlier_search_missed_it`. The tester's case `rpc/stale-search-cache.mjs` passes.

**Cost.** Unknown hashes are searched again after each write of a backfill.
