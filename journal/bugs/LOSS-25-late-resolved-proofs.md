# LOSS-25: a node without retention withholds the proofs of messages that were resolved late

Found by a model tester of the fix of LOSS-4.

**How it showed.** Verifiers kept everything, and an operator had a retention of 60 s. A payment waited 65 s for a relayer. The operator was rebuilt 7 s
after the delivery, and answered 4444 for its proof. The verifiers still had it.

**Cause.** A node without retention serves no page that ends with an entry from before the caller's retention (`is_entry_older`). It compares the time at which
the entry was queued, but retention counts from the message's last step.

**Fix.** Without any check, a rebuilt node with retention would copy such a peer's whole history. Nodes with retention already sample how many entries of each
queue are resolved. Nodes without it now do too, after a minute and then up to an hour apart. A peer withholds only what a sample from before the caller's
retention shows as resolved. The check of the queuing time is deleted, and with it the special case of LOSS-23.

**Tests.** `a_rebuilt_node_copies_messages_that_waited_longer_than_its_retention` was expected to fail, and passes. `a_rebuilt_node_copies_no_messages_that_were_resolved_before_its_retention`
checks the bound. The tester's script passes.

**Cost.** About 25 bytes for each queue and hour on a node without retention. A peer that has no old enough sample, as after its own rebuild or upgrade, serves all that it has. The caller
is unready meanwhile, and prunes the excess after one retention period.
