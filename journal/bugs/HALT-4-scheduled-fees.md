# HALT-4: scheduled fees for a scheduled rollup panic every validator

**Found** by a model tester of governance at 8b6a3d3, with the case `governance/scheduled-fees-halt.mjs`. A change listed a
new rollup's fees before its addition. At the due height every validator panicked, and again at each start.

**Cause.** Validation applied each operation while the whole schedule was still in the registry, so the fees found their
rollup there. The due block removed all due operations first.

**Fix.** Validation and the due block both call `apply_next_scheduled`, which removes one operation at a time. The change now
applies whole. Only a panic is replaced, so no rules version is needed, and a halted network can build its due block.

**Also looked at.** `list_problems` had a third copy of the loop, and uses the same function. Scheduled heights are sorted,
because the delay never falls.

**Test.** `scheduled_fees_may_precede_the_addition_of_their_rollup`, which restores a snapshot before each block.

**Result.** Each test fails without the fix. The case passes.

**Cost.** None.
