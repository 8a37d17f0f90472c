# WRONG-41: a restart during a poll skipped a filter's logs (partly fixed)

Found by a model tester of the clients, with the case `4-restart-skips-filter-logs.mjs`. Over 8 planned restarts, 9 to 14 of 40 viem watchers missed transfers. The fix of WRONG-29 caused it.

**Cause.** A poll stored and synced its advanced cursor before its answer was written. A poll that its client had given up advanced the cursor likewise.

| Option | Verdict |
|---|---|
| Store the cursor only at the next poll | Not built. Nearly every restart would repeat a page, which is WRONG-29 |
| Mark the file until the answer is written, and give "filter not found" for a marked one | Built first, and removed: it caused WRONG-44 and STUCK-62 |
| **Store the cursor right after the answer is written to its socket, and let an exit wait for that** | Built |

**Fix.** The file never passes a page whose answer is unwritten. If the connection closes before, the next poll returns that page (WRONG-49). On SIGTERM, and before it restarts itself, a node holds further polls and
waits up to a second for the running ones.

**Tests.** "A filter skips no logs whose answer is lost", through a closed connection and through a restart, in `rpc-restarts.test.ts`. Both were seen to fail without the fix. "SIGTERM keeps the
connection of a running poll open for a second" covers the wait at an exit, and was seen to fail without it.

**Case.** The tester's case exits 0, and so do those of WRONG-29 and WRONG-36.

**What no node can do.** The method has no acknowledgement, and a socket and a file cannot be written atomically. A crash between the two repeats that page, which a client can
recognize. An answer that is lost after the node has written it is skipped, as on Ethereum.
The repeat is in the README's known issues. "A filter repeats no logs after a crash right after its answer" is expected to fail: with SIGKILL after one batch of 100 polls, 95 filters repeated their page.

**Cost.** A poll with logs takes two writes and a sync after its answer. An exit can take a second longer.
