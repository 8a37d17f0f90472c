# STUCK-52: abandoned filters displace the file of a polled one

**Found by** a model tester of the fix of STUCK-51, with the case `3-abandoned-filters-evict-listener.mjs`. After 4,096 unpolled filters on another chain and a
restart, an ethers listener got "filter not found", as it does after every restart of 8b6a3d3.

**Cause.** `write_filter` deleted the files with the lowest ids, which belong to the longest-lived listeners.

| Option | Verdict |
|---|---|
| Evict by last use | Not enough. ethers does not poll on an idle chain, so the listener's last use is older than every abandoned filter |
| Spare every installed filter | Not built. The files of 40 chains could take 17 GB |
| Evict unread filters first | Not built. Once old read filters fill the directory, each new listener would displace the one before |
| **Group by chain and by read or unread; evict the least recently used of the largest group** | Built |

**Tests.** "A polled filter outlives a restart although others were abandoned" in `rpc-restarts.test.ts`, seen to fail without the fix; its filter is now polled only before
the others, as ethers does. `the_least_recently_used_file_of_the_largest_group_is_evicted` has the order.

**Case.** The tester's case exits 0.

**Cost.** A poll without a new block also writes its file, without a sync. The first write after a start reads all files, and later ones no longer list the directory. The
number of files is still bounded, so thousands of newer filters of the same chain and group displace one that stays unused meanwhile.
