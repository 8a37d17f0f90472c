# HALT-18: new verifiers with a higher threshold never loaded the stored snapshots

Found by a model tester of the fixes (operations). The fix of LOSS-5 introduced it.

**How it showed.** On a pruned network, two rollups lost all their nodes, and got five new verifiers with a threshold of 3. The storage group held two snapshots of each. No node became ready.

**Cause.** While a consumer cannot answer, an import needs the snapshots of a threshold of verifiers. It used the new threshold, and each rollup was the other's consumer.

**Fix.** Inputs are pruned only below the snapshots of the threshold that was then in effect, so the stored ones include a correct one. On a pruned network, once a replay has failed twice and fewer than a threshold of current verifiers have a stored snapshot, it suffices
to have merged every snapshot that a quorum of the storage group lists.

**Test.** `rollups_are_rebuilt_from_fewer_stored_snapshots_than_their_raised_threshold` fails without the fix. The tester's script passes.
`the_only_newer_stored_snapshot_cannot_omit_a_message_while_a_threshold_of_verifiers_have_older_ones` fails without the condition on the current verifiers.

**Cost.** If no correct verifier has ever uploaded a snapshot of a rollup, and its replay fails twice while a consumer is down, the others' omissions are believed. A storage node that lists
invented signers can still hold up such a rebuild.
