# PAY-15: a lagging node refused executed bytes for good

Found by a model tester of 8b6a3d3 (RPC). With another transaction of that nonce in its pool, it answered -32000.

**Cause.** A conflict in one pool was treated as final.

**Fix.** It is -32005, like a nonce in an unfinalized block, with the same message. Answering -32002 only while unready was not enough, because a node
can lag and be ready. A fee cap below an unready node's old base fee now gets -32002.

**Test.** `finalized_transaction_gets_a_retryable_refusal_from_a_lagging_node_that_pooled_another_with_its_nonce`. The tester's case `rpc/executed-refused-as-replacement.mjs` passes.

**Cost.** Clients try other endpoints after such a conflict.
