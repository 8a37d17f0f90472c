# WRONG-49: one stalled poll makes a filter repeat later logs (open)

Found by a model tester of the fix of WRONG-41, with the case `2-stalled-poll-repeats-logs.mjs`. A connection stalled during a large answer, viem timed out and polled on over another, and
the first one closed later. viem reported 6 transfers 11 times. Before that fix, it silently missed the stalled page instead.

**Cause.** If an answer is lost, `settle_page` moves the cursor back to the start of its page, also past later pages that were sent. The file's cursor stays there meanwhile, so a restart does the same.

**Options.** They were judged by reading; none was built.

| Option | Objection |
|---|---|
| A new poll starts at an unsent page | Concurrent polls of one filter, such as two in a batch, would each get that page without any fault |
| Do not move back past a page that was sent | The lost page is skipped, which is WRONG-41. A client can recognize a repeat, but not a skip |
| Keep lost pages as ranges beside the cursor | No skip and no repeat, though out of order. It changes the filter's file, and is the one to try |

**Test.** "A filter returns each log once although an earlier poll stalls", in `rpc-restarts.test.ts`, is expected to fail.
