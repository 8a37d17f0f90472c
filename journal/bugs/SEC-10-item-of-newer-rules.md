# SEC-10: an item of newer rules voided a forced batch

Found by a model tester of 8b6a3d3, of the governance and the execution part.

**Symptom.** Under rules version 1, a junk delivery in the encoding of version 2 made the rollup skip everyone's forced items.

**Cause.** Execution skips a batch that its rules cannot decode, while admission decoded by the newest rules.

**Fix.** `check_item_version` refuses such an item at the ledger node's admission, and at the validator's, for paid items and for
free deliveries. Execution is unchanged. The deposit that stayed stuck afterwards is SEC-9.

**Test.** `item_of_newer_rules_never_joins_a_forced_batch`. The tester's cases `governance/version-2-item-voids-batch.mjs` and
`execution/forced-item-of-newer-rules.mjs` pass unchanged.

**A faulty proposer** could still void its own block's batch, the ledger's too. Validators now make the check when they vote, which replay does not
repeat. Test: `a_proposal_neither_voids_a_batch_nor_forces_a_transaction_without_a_call`.

**Seen failing.** A build with this fix disabled fails both tests.
