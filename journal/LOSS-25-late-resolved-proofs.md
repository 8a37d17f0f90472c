# LOSS-25: a node without retention withholds the proofs of messages that were resolved late

Found by a model tester of the fix of LOSS-4. Open.

**How it showed.** Verifiers kept everything, and an operator had a retention of 60 s. A payment waited 65 s for a relayer. The operator was rebuilt 7 s
after the delivery, and answered 4444 for its proof. The verifiers still had it.

**Cause.** A node without retention serves no page that ends with an entry from before the caller's retention (`is_entry_older`). It compares the time at which
the entry was queued, but retention counts from the message's last step.

**Why it is open.** Without that check, every rebuilt node with retention would copy such a peer's whole history, which can exceed its disk. A correct
check needs the time of each entry's resolution, which the stored rows lack. There was no time for an attempt.

**Test.** `a_rebuilt_node_copies_messages_that_waited_longer_than_its_retention` is expected to fail.
