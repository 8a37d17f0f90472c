# PAY-48: after `relay --message`, an equal new payment paid nothing

Found by a model tester of the clients, with `4-relay-message-keeps-record.mjs`. It is the sibling of PAY-40.

**Symptom.** A `send` timed out without relayers, and `relay --message HASH` printed `executed`. The next equal `send` resumed that payment, and exited 0.

**Cause.** `relay` never read the payment records.

**Fix.** After the outcomes it deletes the record whose proved receipt has the message, as `status` does. `relay --channel` shows no payment's outcome, and deletes none.

**Test.** `relaying_a_message_ends_only_the_record_of_its_payment`, seen to fail without the fix. The case passes.

**Cost.** One request for each record of the message's source. If the records cannot be read, the command warns and still exits 0.
