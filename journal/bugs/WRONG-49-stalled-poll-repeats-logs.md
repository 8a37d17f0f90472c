# WRONG-49: one stalled poll made a filter repeat later logs

Found by a model tester of the fix of WRONG-41, with the case `2-stalled-poll-repeats-logs.mjs`. A connection stalled during a large answer, viem timed out and polled on over another, and
the first one closed later. viem reported 6 transfers 11 times. Before that fix, it silently missed the stalled page instead.

**Cause.** A poll advanced the cursor at once, and a lost answer moved it back to the start of its page, also past later pages that were sent. The file's cursor stayed there meanwhile, so a restart did the same.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| A new poll starts at an unsent page | Concurrent polls of one filter, such as two in a batch, would each get that page without any fault |
| Do not move back past a page that was sent | The lost page is skipped, which is WRONG-41 |
| Keep lost pages as ranges beside the cursor | Logs arrive out of order, so a client that resumes after its last log skips or repeats. The ranges need a bound, and the file could no longer be overwritten within one sector |
| A poll holds a lock until its cursor is stored | A slow disk would look like a stalled answer |
| **One unsent page at a time; the cursor passes it when it is written** | Built |

**Fix.** `FilterCursor` only moves forward. It holds the end of at most one unsent page with its answer's signal, and reads that signal whenever it is used, so no other thread has to act first.
A poll that finds an unsent page waits for the signal, and returns an empty list after a second; an error would end an ethers listener. The file's format is unchanged.
Block filters use the same cursor, so they no longer skip an unwritten answer. A filter does not expire while its page is unsent, because its file would then repeat that page.

**Tests.** "A filter returns each log once and in order although a poll stalls", until a closed connection and until a restart, in `rpc-restarts.test.ts`. Both were seen to fail without the fix.
`each_log_arrives_once_and_in_order_despite_stalls_losses_refusals_and_restarts` runs 200 seeded sequences against the cursor, and `a_filter_does_not_expire_while_its_page_is_unsent` covers the expiry.
The first failed with a cursor that passes a lost page, and the second without its check.

**Case.** The tester's script no longer exists. The first test has its steps, with a held batch for the stall.

**Cost.** While an answer stalls, its filter returns nothing: for `write_timeout_ms` if the peer has stopped reading, or until the other calls of its batch end. A batch that polls one filter twice takes a second,
and only its first poll has changes.
