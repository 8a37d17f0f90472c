# WRONG-38: a rollup inherited the fees of a cancelled one

A model noticed it while reading the fix of KNOWN-4, and it was reproduced on real processes.

**Symptom.** Governors scheduled a rollup, lowered its prices, cancelled it, and added another with that id. The new one had the old parameters, and missed a later default.

**Cause.** A lower price applies at once, and the list of fee changes is append-only, because headers count its entries. The cancellation removed only scheduled changes.

**Fix.** Adding a rollup whose id has an entry appends the default parameters that will hold at its start. Only rules version 3 can cancel a rollup, so older versions replay unchanged.
`change set-fees` without `--chain` also updates such an entry. Refusing the id was rejected, because a cancellation is how a mistake in the addition is corrected.

**Test.** `a_rollup_with_the_id_of_a_cancelled_one_gets_the_default_fees`, which failed before the fix. On real processes the registry then showed the default.

**Cost.** None.
