# PAY-16: a sent transaction was replaced

Found by a model tester of 8b6a3d3 (RPC). With a paused batcher, a payment was reported as `replaced`, and then executed.

**Cause.** A resubmission lowers the sender's sent nonce, which also decided what could be replaced.

**Fix.** The pool remembers which transactions were ever sent, also once they are behind a gap again.

**Test.** `a_resubmitted_transaction_cannot_be_replaced`. The tester's case `rpc/sent-transaction-replaced.mjs` passes.

**Cost.** One nonce for each resubmitted transaction.
