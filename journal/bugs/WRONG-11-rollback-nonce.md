# WRONG-11: a pending nonce stayed high after a rollback

Found by a model tester of 8b6a3d3 (leads). A transfer with that nonce never executed.

**Cause.** Another node's transaction advanced the pool's next nonce, and its rollback did not lower it.

**Fix.** The pool records from which nonce it holds every released transaction. Below that, the pending nonce and the sender's timer look for a gap.
Admission does not, because its state can be older than the pool's.

**Test.** `a_rollback_of_another_nodes_transaction_lowers_the_pending_nonce`. The tester's case `leads/rollback-leaves-pending-nonce-high.mjs` passes.

The fix of KNOWN-3 later outdated its setup, because the crashed verifier restores nonce 0. Its port deletes that node's `rpc/transactions` while it is down,
and changes nothing else. The port exits 0, and exits 1 on 8b6a3d3.

**Cost.** A second state read for each pending nonce.
