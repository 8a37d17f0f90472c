# STUCK-57: a node exited on a full disk while its RPC server started

**Found by** a model tester of the operator's tools, with its case `3-rpc-start-exits-on-full-disk.mjs`.

**Symptom.** With a full disk and a damaged manifest in `rpc/`, a validator exited with "No space left on device" instead of waiting.

**Cause.** Only the start of the services waited for space. The RPC server and the record of the directory's identity came after it, and setting damaged data aside before it.

**Fix.** All four steps treat a full disk and damaged data alike: the node runs on, and restarts itself once it can write.

**Limit.** The first start after an upgrade rewrites the identity before anything else, and exits with the cause if the disk is full.

**Tests.** `a_node_outlasts_a_full_disk_during_the_start_of_its_rpc_server` and `a_node_whose_disk_fills_before_it_sets_damaged_data_aside_waits_for_space` fail without the fix. The case failed before it, and passes.

**Cost.** None.
