# KNOWN-9: disks

Admitted in `sequencer-fair-shares.md`, `state-on-disk.md` and `audit.md`.

| Item | Result | Test |
|---|---|---|
| One verifier stores 68 GiB of junk for each rollup | Fixed. An offer may have twice the distinct chunks that a threshold of verifiers have offered, plus 96. Refused offers count, so a state that has really grown passes at the next attempt | `one_verifier_cannot_store_far_more_than_the_others` |
| That junk outlives its revocation | Fixed. A false position was never covered. A former verifier's snapshot now also goes once the current ones cover the height at which the node first saw it removed | `a_snapshot_with_a_false_position_is_deleted_after_the_revocation_of_its_signer` |
| A failed read of the scratch file panics | Reproduced on a devnet by truncating the file, and fixed. The node restarts under the same process id, which rebuilds the file | `scratch-file.test.ts` |
| Unordered batches are never deleted | By design without `retention_ms`, which keeps everything; a sequencer's quota bounds them at 256 kB/s. With it they go with their segment | |
| A state over 8 GiB stops pruning | A stated limit. No node could load its snapshot, so pruning would lose the rollup | |
| A frozen rollup stops pruning | Fixed if its input is committed (STUCK-34). **Open** otherwise: the log is pruned only from its start, and is the only copy of that input. On real processes, a rollup was frozen with such input at height 75, and nothing was pruned at 4,491. Pruning began 4 s after its resumption, and no payment was lost. Pruning earlier would be LOSS-11, so a fix needs another store for inputs and the headers that they cite; it was not attempted | `validators_prune_past_the_uncommitted_input_of_a_frozen_rollup`, expected to fail |
| A pruned network cannot be audited | A feature that nothing promises | |

The three tests of the fixes fail without them. So does `pruning_passes_a_corrupt_segment`, the test that KNOWN-6 lists as missing.

**Cost.** A verifier whose snapshot is refused uploads its whole state at the next interval. New verifiers of a large rollup can need one interval more.
