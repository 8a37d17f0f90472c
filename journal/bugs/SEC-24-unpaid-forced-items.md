# SEC-24: a rival transaction made forced items free

Found by a model tester of 8b6a3d3, of the execution part.

**Symptom.** An account spent its balance through one validator, and forced 300 items through another. The ledger charged for none.

**Cause.** A ledger node checked the calls once, and passed them all on. Validators post an item before the ledger executes its call.

**Fix.** The node holds a forcing call until its sender's lower nonces have executed, and then checks the balance and the fee cap again.

That left one unpaid item for each other validator, with the nonce of a transaction that was ordered but not yet executed. So validators now
recover the sender of every ledger transaction, on one blocking thread for each origin, in the order of its requests. A proposal omits a
forcing call whose nonce is used earlier in its branch or block, or whose fee cap is below the ledger's committed base fee, and the
finalization removes it. A finalized nonce is remembered for twice `max_anchor_lag`, and no longer: the ledger may have skipped that transaction.

**Rejected.** Letting the rollup's execution decide. Its block is made in the same base block as the ledger's, so it would have to wait for
a ledger commitment and a finality wait, and every rollup would stop with the ledger's nodes.

**Tests.** `forced_call_is_sent_only_if_the_state_after_its_lower_nonces_can_pay`, `call_whose_nonce_went_through_another_validator_forces_no_item` and
`call_below_the_base_fee_of_the_ledger_forces_no_item`. The tester's case `execution/unpaid-forced-items.mjs` passes. It counts the rival transfer as
one payment, so only the tests cover the second part. `forced_transactions_for_a_stopped_rollup_delay_no_other_chain` gave its last call a nonce
that it had already used, and now gives it the next one.

**A rival that the proposer never received.** A validator now recovers the senders of up to 64 transactions of each recent block that its pool lacks.
`call_forces_no_item_if_its_rival_reached_only_one_validator` failed before that.

**What remains.** Validators have no ledger state, so they can only predict that a call will pay. Each of these closes one gap, and costs more than the fee that it saves:

| Gap | Remedy | Why not |
|---|---|---|
| The rival is past the 64th missed transaction of a block. Its test is expected to fail | Recover them all | A faulty proposer's 1 MiB of new transactions would delay every vote by about 9,000 recoveries |
| | Hold forcing calls until a thread has recovered them | That proposer could close the forced route |
| The ledger's uncommitted blocks raise its base fee past the call's cap. Its test is expected to fail, and computes that fee from the load, since it runs no ledger node | Require the highest fee that their declared gas allows | Declared gas is free, so anyone could close the forced route. Raising the fee at all takes over a block interval of the target, 50,000,000 paid gas by default, and the largest batch costs 15,000,000 |

These three were analysed, not built. An unpaid item moves no value, and still pays for its gas on the rollup. For a faulty validator, see `KNOWN-18-forced-items.md`.

**Cost.** One account forces at most one item for each ledger block through one node. Each validator recovers each ledger transaction once more;
that was not measured. A vote can wait for 64 more recoveries. After a skipped ledger transaction, a forcing call with its nonce waits 5 s by default. The holding caused STUCK-38.

**Seen failing.** A build with this fix disabled fails all three tests.
