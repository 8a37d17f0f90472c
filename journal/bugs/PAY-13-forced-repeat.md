# PAY-13: an executed payment was reported as dropped

Found by a model tester of 8b6a3d3 (RPC). A node that lacked its block said `nonceUsed` once anyone forced its bytes below the base fee.

**Cause.** A skipped forced transaction was recorded as dropped unless its error was about the nonce, but the fee and the gas are checked first.

**Fix.** The state's nonce decides, whatever the error.

**Test.** `an_executed_transaction_that_is_forced_again_below_the_base_fee_is_not_dropped`. The tester's case `rpc/executed-reported-as-nonce-used.mjs` passes.

**Cost.** One state read for each skipped forced transaction. One whose nonce is used later in the same block has no status.
