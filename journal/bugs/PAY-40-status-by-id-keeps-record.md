# PAY-40: after `status MESSAGE_ID`, an equal new payment paid nothing

Found by a model tester of the clients, with `9-status-by-id-keeps-record.mjs`.

**Symptom.** A `send` timed out, and `status` of its message id showed `executed`. The next equal `send` resumed that payment, and exited 0.

**Cause.** `status` found a record only by its transaction's hash.

**Fix.** It also deletes the record whose proved receipt has the shown message. The reported transaction hash is not used, since a false one would delete another
payment's record. A wallet's `status` still deletes none: it is not a question about one payment, and a script's retry after it must not pay twice.

**Test.** `the_status_of_a_message_id_ends_only_the_record_of_its_payment`, which failed before the fix. The case passes.

**Cost.** One request for each record of the message's source.
