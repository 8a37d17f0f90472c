# STUCK-38: a ledger transaction behind a held forcing call was never sent

Found by a model tester of the core, as a regression of SEC-24's fix.

**Symptom.** A wallet gave one validator forcing calls and a deposit, and repeated the calls at another. The deposit stayed `submitted` for good.

**Cause.** Sending stops at a held call, and removes the sender from the schedule. Only a state nonce at that very call brought it back.

**Fix.** The sender's queue records that it is paused. It keeps its timer, and is released once the state reaches or passes the first unsent
nonce, whether by an executed block or a snapshot.

**Test.** `transaction_behind_a_held_call_is_sent_after_another_node_uses_that_nonce`. The tester's script passes.

**Cost.** None.

**Seen failing.** A build with this fix disabled fails the test.
