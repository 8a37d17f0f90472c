# STUCK-57: a node exited on a full disk while its RPC server started

**Found by** a model tester of the operator's tools, with its case `3-rpc-start-exits-on-full-disk.mjs`.

**Symptom.** With a full disk and a damaged manifest in `rpc/`, a validator exited with "No space left on device" instead of waiting.

**Cause.** Only the start of the services waited for space. The RPC server and the record of the directory's identity came after it, and setting damaged data aside before it.

**Fix.** All four steps treat a full disk and damaged data alike: the node runs on, and restarts itself once it can write.

The first start after an upgrade rewrites the identity before the services start, and still exited after that fix. If this write fails, the node now starts only the disk monitor, and waits likewise.

**Tests.** `a_node_outlasts_a_full_disk_during_the_start_of_its_rpc_server` and `a_node_whose_disk_fills_before_it_sets_damaged_data_aside_waits_for_space` fail without the fix. The case failed before it, and passes.
`a_node_outlasts_a_full_disk_while_it_rewrites_its_identity` fails without the second fix. It triggers the same write by removing the file `identity`, not by an upgrade.

**Cost.** None.
