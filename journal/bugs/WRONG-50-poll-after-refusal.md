# WRONG-50: a poll right after a refused page skipped ahead, and its page was then repeated

Found by a model tester of the fix of WRONG-41, which caused it. A client polled again within milliseconds of a page that was refused for its size, and got
the pages N+1, N and N+1, in 23 of 128 filters. With a pause of 100 ms it did in none of 19. Before that fix the filter ended instead, and viem skipped the rest of the block.

**Cause.** A refusal only marked the filter's last page, and another thread moved the cursor back after the client had the error.

**Fix.** The cursor never passes an unsent page (WRONG-49). A refusal fails that page's signal before the error is queued, so the next poll starts at the same position.
No refusal uninstalls a filter any more. A page takes at most a quarter of `max_buffered_bytes`, so that a small budget cannot refuse it for good.

**Tests.** "A filter returns every log once and in order although pages are refused" in `rpc-filter-pages.test.ts` compares 10 filters with all 15,000 logs. It was seen to fail without the fix, at the
first uninstalled filter. The model test of WRONG-49 has refusals too. The test of `max_buffered_bytes` in `rpc-memory.test.ts` expected "filter not found", and now expects the refused log once.

**Case.** The first test is the tester's loop.

**Cost.** A client that repeats a batch that is too large gets the size error each time, instead of "filter not found".
