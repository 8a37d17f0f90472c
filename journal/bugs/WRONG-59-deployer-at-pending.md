# WRONG-59: `pending` had no code at the CREATE2 deployer that its calls ran

A lead from the review of [WRONG-57](WRONG-57-deployer-in-old-blocks.md), which a model developer reproduced on real nodes. No release has it.

**Symptom.** After the activation of rules version 3, `eth_call` at `pending` on an idle rollup ran the deployer, while `eth_getCode` at `pending` gave `0x`. Only a read at `latest` makes an idle chain produce a block,
so a client that checks for code at `pending` before it sends found none until another transaction came.

**Cause.** WRONG-57's fix took the deployer from the rules of the state's own block for every tag. A call at `pending` runs in the next block.

**Fix.** `eth_getCode` at `pending` takes the next block's rules too. The answers for blocks do not change.

**Test.** `the_pending_code_of_an_idle_rollup_has_the_deployer_that_a_pending_call_runs` failed with the program from before the fix.

**Cost.** None.
