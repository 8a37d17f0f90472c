# STUCK-11: a freeze blocked a ledger account

Found by a model tester of 8b6a3d3 (governance). A forcing transaction that raced the freeze kept its nonce until the rollup resumed.

**Cause.** The freeze was checked only at admission.

**Fix.** The sender's timer drops such a transaction, with the reason `chainStopped`.

**Test.** `a_freeze_frees_the_nonce_of_a_transaction_that_forces_an_item`. The tester's case `governance/freeze-blocks-ledger-account.mjs` passes.

**Cost.** The sender must send it again after the freeze.
