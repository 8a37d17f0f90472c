# WRONG-50: a poll right after a refused page skips ahead, and its page is then repeated (open)

Found by a model tester of the fix of WRONG-41, which caused it. A client polled again within milliseconds of a page that was refused for its size, and got
the pages N+1, N and N+1, in 23 of 128 filters. With a pause of 100 ms it did in none of 19. Before that fix the filter ended instead, and viem skipped the rest of the block.

**Cause.** `discard_filter` only marks the page. `settle_page` moves the cursor back on another thread, after the client has the error. WRONG-49 has the same late move.

**Not attempted,** for lack of time. The next poll could start at an unsettled page that is marked as refused.

**Test.** "A poll right after a refused page continues in order", in `rpc-filter-pages.test.ts`, is expected to fail. It is a race, and shows more often on a busy machine.
