# HALT-21: one lying operator stopped its rollup with items that declared no gas

Found by a model tester of the core, with `1-operator-steals-declared-gas.mjs`.

**Symptom.** An operator submitted 9-byte items with a gas limit of 0, between unfunded transactions that kept them first in every batch. None of six
transfers through the correct verifiers was finalized in 30 s.

**Cause.** A batcher declared each transaction's own gas limit, but execution takes 21,000 gas of the batch for an invalid item. The other nodes'
transactions then found no declared gas left, and were skipped at every resubmission.

**Fix.** A batcher drops a transaction whose gas limit is below 21,000, which no block could execute. The rules do not change. Forced items already declare
that much, and deliveries are checked before they are batched and have batches of their own.

**Test.** `a_batch_declares_at_least_the_gas_of_an_invalid_item_for_each_transaction`.

**Cost.** None.
