# STUCK-71: another machine's `resume` reported a fresh, cancelled payment as pruned

A lead of a model tester of the clients, which a model developer reproduced on a devnet with a retention. It is the twin of STUCK-66.

**Symptom.** `resume` waited on one machine while another cancelled the payment. It exited 3 with "the payment may have happened". `cancel` was right.

**Cause.** A transaction that was found on a node had `first_block` 0, so any pruned block could hold it.

**Fix.** If a proof shows its nonce unused, `find_transaction` sets `first_block` to the block after that proof's.

**Test.** `a_found_transaction_needs_earlier_blocks_only_if_it_may_have_executed` fails without the fix, with a `first_block` of 0 for the pooled transaction. It also fails if the fix ignores whether the nonce is used. The script showed the symptom before the fix, and "can never execute" after it.

**Cost.** One more read of the account. The SDK's `findPayment` is unchanged, so its `resumePayment` stays unresolved in this case.

**Another lead:** the SDK never resubmits a forced payment's ledger transaction after its admission. That is so, by reading. But two validators have stored it and resubmit it, and if both lose it the payment is
reported as unresolved. It was not changed.
