# STUCK-52: abandoned filters displace the file of a polled one

**Found by** a model tester of the fix of STUCK-51, with the case `3-abandoned-filters-evict-listener.mjs`. After 4,096 unpolled filters on another chain and a
restart, an ethers listener got "filter not found", as it does after every restart of 8b6a3d3.

**Cause,** by reading. `write_filter` deletes the files with the lowest ids, which belong to the longest-lived listeners.

**Open, and not attempted.** Files should go in the order of their last use. "A polled filter outlives a restart although others were abandoned" is expected to fail.
