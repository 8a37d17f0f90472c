# WRONG-41: a restart during a poll skipped a filter's logs

Found by a model tester of the clients, with the case `4-restart-skips-filter-logs.mjs`. Over 8 planned restarts, 9 to 14 of 40 viem watchers missed transfers. The fix of WRONG-29 caused it.

**Cause.** A poll stored and synced its advanced cursor before its answer was written. A poll that its client had given up advanced the cursor likewise.

| Option | Verdict |
|---|---|
| Store the cursor only at the next poll | Not built. Nearly every restart would repeat a page, which is WRONG-29 |
| Store it after the answer | Not built. A restart between the two repeats a page |
| **Mark the file until the answer is written to its socket** | Built |

**Fix.** After a restart, a marked file gives "filter not found", because only the client knows what it got. viem then continues after its last log. If the connection closes before
the answer is written, the cursor goes back, or the filter ends if a later poll has passed it.

**Tests.** "A filter skips no logs whose answer is lost", through a closed connection and through a restart, in `rpc-restarts.test.ts`. Both were seen to fail without the fix.

**Case.** The tester's case exits 0, and so do those of WRONG-29, WRONG-36, STUCK-44 and STUCK-51.

**Cost.** A second write, without a sync, for each poll with logs. A filter whose poll is cut by a restart ends, as every filter did on 8b6a3d3; ethers does not install it again.
An answer that is lost after the node has written it is still skipped, as on Ethereum: the method has no acknowledgement.
