# STUCK-76: batched viem watchers with large backlogs get no logs (open)

Found by a model tester of the fix of WRONG-49, with the case `7-batched-viem-watchers-stall.mjs`. Two watchers over `http(url, { batch: true })` each had 7,500 logs to read, and every poll failed.

**Cause.** The 8 MiB of WRONG-25 apply to each poll, and viem's 10 MiB apply to the whole answer.

| Option | Verdict |
|---|---|
| Each poll takes what the batch's earlier ones have left of 8 MiB | Built, and removed. The case passed, but a model tester found that a busy filter starved the later ones: a quiet listener of ethers, which batches by default, got 609 of 4,000 logs. Each poll also still added one log, so 30 watchers of large logs exceeded 10 MiB |
| An equal share for each poll of a batch | Not built. Beside 99 idle ethers listeners, a busy one would get 80 KiB a poll |

**Tests.** In `rpc-filter-websockets.test.ts`, "the polls of a batch together fit viem's limit of 10 MiB" is expected to fail. "A filter with a backlog does not shrink the page of a later one in its batch" was seen to
fail with the first option.
