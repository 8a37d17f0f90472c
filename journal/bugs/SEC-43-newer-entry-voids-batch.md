# SEC-43: an entry of newer rules voided a batcher's deliveries

Found by a model tester with lying nodes, with `5-newer-entry-voids-delivery-batches.mjs`. It is the batchers' part of SEC-10.

**Symptom.** Under rules version 2, a corrupt rollup committed entries in the encoding of version 3. Payments between correct rollups then took 2 s, and short deadlines passed.

**Cause.** A batch holds the deliveries of all queues to one chain, and execution skips a batch that its rules cannot decode. Validators and ledger nodes checked the encoding, and batchers did not.

**Fix.** A batcher refuses a delivery that the rules at its header cannot decode. A correct entry is never newer than the header that proves it. A transaction has one encoding under all rules.

**Test.** `a_batcher_refuses_a_delivery_that_would_void_its_batch`, which failed before the fix. Its altered entry has no valid proof, so it checks the cause of the refusal. The case, with valid proofs, passes.

**Cost.** None.
