# WRONG-13: a gapped transaction expired early

Found by a model tester of 8b6a3d3 (RPC). It expired with an older one of its sender.

**Cause.** The pool kept one time for each sender.

**Fix.** It also keeps the insertion time of each gapped transaction.

**Test.** `each_gapped_transaction_has_the_whole_gap_timeout`. The tester's case `rpc/gapped-transaction-expires-early.mjs` passes.

**Cost.** One map entry for each gapped transaction.
