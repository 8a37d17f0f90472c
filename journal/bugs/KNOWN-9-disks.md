# KNOWN-9: disks

Admitted in `sequencer-fair-shares.md`, `state-on-disk.md` and `audit.md`.

| Item | Result | Test |
|---|---|---|
| One verifier stores 68 GiB of junk for each rollup | Fixed. An offer may have twice the distinct chunks that a threshold of verifiers have offered, plus 96. Refused offers count, so a state that has really grown passes at the next attempt | `one_verifier_cannot_store_far_more_than_the_others` |
| That junk outlives its revocation | Fixed. A false position was never covered. A former verifier's snapshot now also goes once the current ones cover the height at which the node first saw it removed | `a_snapshot_with_a_false_position_is_deleted_after_the_revocation_of_its_signer` |
| A failed read of the scratch file panics | Reproduced on a devnet by truncating the file, and fixed. The node restarts under the same process id, which rebuilds the file | `scratch-file.test.ts` |
| Unordered batches are never deleted | By design without `retention_ms`, which keeps everything; a sequencer's quota bounds them at 256 kB/s. With it they go with their segment | |
| A state over 8 GiB stops pruning | A stated limit. No node could load its snapshot, so pruning would lose the rollup | |
| A frozen rollup stops pruning | Fixed if its input is committed (STUCK-34). **Open** otherwise: the log is pruned only from its start, and is the only copy of that input. On real processes, a rollup was frozen with such input at height 75, and nothing was pruned at 4,491. Pruning began 4 s after its resumption, and no payment was lost. Two [attempts](#pruning-past-a-frozen-rollups-uncommitted-input) failed | `validators_prune_past_the_uncommitted_input_of_a_frozen_rollup`, expected to fail |
| A pruned network cannot be audited | A feature that nothing promises | |

The three tests of the fixes fail without them. So does `pruning_passes_a_corrupt_segment`, the test that KNOWN-6 lists as missing.

**Cost.** A verifier whose snapshot is refused uploads its whole state at the next interval. New verifiers of a large rollup can need one interval more.

## Pruning past a frozen rollup's uncommitted input

Two small fixes were built, and run against `a_frozen_rollups_uncommitted_input_outlasts_the_retention_and_a_rebuild_of_every_node`. That simulation freezes a rollup with one ordered, uncommitted payment for 40 times
the retention, rebuilds the validators in turn, wipes the rollup's nodes, and resumes it. It passes on the current code.

| Attempt | Result |
|---|---|
| A frozen rollup does not bound the validators' pruning. Storage still keeps its batches | The input is lost, and the rollup never resumes: "the input of block 4 is below the state's resume height" |
| Validators keep their archive of blocks, but prune the consensus entries behind it | A rebuilt validator recomputes its archive from those entries, so it cannot join: "no entry shortly below 768 has a certificate". The rollup never resumes. The archive would also still grow |

Both were discarded. By reading, no existing store can take the log's place:

| Other store | Why not |
|---|---|
| The storage group's batches | They hold neither their order and anchors, nor forced items such as deposits, nor the headers that deliveries cite |
| A verifier's snapshot after that input | Only a commitment proves a state. Committing during a freeze, or trusting the snapshot, hands the rollup to the stolen keys (LOSS-11) |
| The rollup's nodes | They keep inputs in memory, and the base layer alone must be able to rebuild a rollup |
| None: drop the input at the freeze | It is finalized, and can hold paid forced items and deposits |

So the validators' log is the only copy that exists, though not the only possible one. They could keep the old range and prune a gap behind it. That needs a replay that crosses the gap, and a new method by which a rebuilt validator copies the range,
which nodes of `8b6a3d3` lack. A mistake in either loses the rollup, while the bug costs only the disk that a network without retention uses, until governors end the freeze. It was not built.

## Closed by the retention floor

Validators now keep the inputs after each chain's last snapshot in rows of their own, with the headers that those can cite, and prune the log past them. The chain's input hash authenticates them, so a rebuilt
validator copies them from any peer. Storage nodes move their batches to the newest segment. [The decision](../decisions/retention-floor.md) has the rules. Snapshots have no size limit, and the audit starts at the floor or in an archive.

**Tests.** `the_uncommitted_batches_of_a_frozen_and_of_an_added_rollup_survive_pruning_and_every_rebuild` replaces the expected failure. `uncommitted_inputs_and_their_headers_survive_pruning_and_the_rebuild_of_every_validator`
checks the exact rows, and the simulator's seeds from 40,000,000 resume such a rollup after every order of rebuilds.
