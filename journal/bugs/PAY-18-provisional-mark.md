# PAY-18: a repeat withdrew an admitted transaction

Found by a model tester of 8b6a3d3 (leads). After a rollback had reopened its nonce gap, a repeat got -32005 and evicted it.

**Cause.** The provisional mark stayed after the transaction's call had succeeded.

**Fix.** The mark ends when the gap closes, or when another call acknowledges the transaction.

**Test.** `a_released_transaction_is_not_provisional_after_a_rollback`. The tester's case `leads/repeat-withdraws-admitted-transaction.mjs` passes.

The fix of KNOWN-3 later outdated its setup, because the crashed verifier restores nonce 0. Its port deletes that node's `rpc/transactions` while it is down,
and changes nothing else. The port exits 0, and exits 1 on 8b6a3d3.

**Cost.** None known.
