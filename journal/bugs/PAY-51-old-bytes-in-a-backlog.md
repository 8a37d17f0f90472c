# PAY-51: a call with several transactions can be refused for bytes that executed long ago (open)

Found by [a model's review](../decisions/review-of-overload.md). While an address has a backlog, a node decides by hash, and remembers only the last 114,000 to 229,000 transactions since its start.
Older bytes get -32005, and an application that then signs again pays twice. Single sends are always checked, and are not affected.

A lookup in the history would cost a query for each refusal, which is the work that the refusal saves. Seeding the hashes at the start was not built.

**Test.** `a_batch_of_an_address_with_a_backlog_recognizes_old_finalized_bytes` is expected to fail.
