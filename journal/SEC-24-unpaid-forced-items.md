# SEC-24: a rival transaction made forced items free

Found by a model tester of 8b6a3d3, of the execution part.

**Symptom.** An account spent its balance through one validator, and forced 300 items through another. The ledger charged for none.

**Cause.** A ledger node checked the calls once, and passed them all on. Validators post an item before the ledger executes its call.

**Fix, in part.** The node holds a forcing call until its sender's lower nonces have executed, and then checks the balance and
the fee cap again. Validators could not do that: they have no ledger state, and do not recover senders.

**Test.** `forced_call_is_sent_only_if_the_state_after_its_lower_nonces_can_pay`. The tester's case
`execution/unpaid-forced-items.mjs` passes. It counts the rival transfer as one payment, so it cannot see what is open.

**Open.** For each ledger transaction that it pays for, an account can still force one unpaid item through each other validator, with
the same nonce. `calls_with_one_nonce_through_two_validators_force_one_item` is expected to fail. A call is also unpaid if the
ledger's base fee passes its cap while validators hold it. Closing the first needs sender recovery in the validators' pool, off the
threads that consensus uses; that was not attempted.

**Cost.** One account forces at most one item for each ledger block through one node.
