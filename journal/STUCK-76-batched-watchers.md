# STUCK-76: batched viem watchers never got a log

Found by a model tester of the fix of WRONG-49, with the case `7-batched-viem-watchers-stall.mjs`. Two watchers over `http(url, { batch: true })` each had 7,500 logs to read, and every poll failed.

**Cause.** The 8 MiB of WRONG-25 applied to each poll, and viem's 10 MiB apply to the whole answer.

**Fix.** The polls of a batch share the 8 MiB. Each still advances, so one that finds them used up can add a single log.

**Test.** "The polls of a batch together fit viem's limit of 10 MiB, and return every log" in `rpc-filter-websockets.test.ts`, seen to fail without the fix.

**Case.** The tester's case exits 0.

**Cost.** A batch's later filters advance slowly while an earlier one has a backlog.
