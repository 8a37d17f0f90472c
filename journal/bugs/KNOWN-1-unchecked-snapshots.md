# KNOWN-1: batches are pruned under snapshots that nobody has checked

Admitted in `batch-storage.md`. Not reproduced. On a devnet with a retention of 3 s and a snapshot each second, verifiers were killed under load, and 49 bits were flipped in their
running stores. After each of five rounds, all five rollup nodes lost their disks at once. In the last four, storage had pruned up to 74 segments, and every node loaded
a snapshot. Both rollups came back with the same block hash and state root each time.

The design explains that.

Storage nodes do not execute, and independent verifiers stand in for validity proofs. A batch is deleted only if it is committed, and a
threshold of current verifiers have stored snapshots past it. Under S2 one of them is correct, which is the same trust as in the commitment
itself. `prunes_only_below_the_snapshots_of_a_threshold_of_verifiers` and `no_snapshots_replace_an_uncommitted_batch` check both conditions.

| Way in which a correct verifier's snapshot could be useless | What prevents it |
|---|---|
| Its stored state is damaged | The store's checksums fail the export, and each start compares the state's root with the history |
| A chunk is altered or missing | Storage nodes check each hash, and take a descriptor only after all its chunks |
| It is too large to load | The verifier refuses to upload it |
| The incremental layout omits an entry | A software fault, outside S5. `snapshots_equal_the_state_and_their_cost_follows_the_changes` tests it |
| An importer prefers a false one | It checks each against the finalized commitment, and tries the others (LOSS-5, SEC-6, SEC-15) |
| Its signer is replaced | It stays, and is copied, until the new verifiers cover it (STUCK-36) |
