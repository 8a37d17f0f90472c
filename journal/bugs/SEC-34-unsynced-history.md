# SEC-34: unsynced history could take 3 GB

A lead of a model tester of `8b6a3d3`, from reading. It was shown in a test, and not on real processes.

**Cause.** Execution pauses at 1,500,000 unsynced items, which are meant to be 1 GiB. A block with large logs counted as one item for each 2,048 bytes.

**Fix.** The bytes of an item are derived from 1 GiB.

**Test.** `large_logs_count_towards_the_backlog` now has 1,100 MiB of logs instead of 3,000, and was seen to fail without the fix.

**Cost.** With a slow or full disk, execution pauses sooner.
