# PAY-29: a hash that rested on a preview did not outlive a rollback

Two leads of model testers of `8b6a3d3`, from reading. Both were shown in simulation only.

| Path | Cause | Fix | Test, seen to fail without it |
|---|---|---|---|
| A client sends bytes that a speculative block has executed, which came through another node | The node returned the hash, and did not pool them. After a rollback only the other node, which the client had just left, would submit them | They are pooled as already sent, so the sender's timer releases them only after a rollback | `bytes_that_a_speculative_block_has_executed_are_pooled_when_their_hash_is_returned` |
| A batch waits for its transactions (RPC-12) | A false preview ended the wait, although nothing was ordered or stored | It waits until inputs on the base layer have used their nonces. Otherwise they go to the node's disk | `a_false_preview_does_not_count_as_the_ordering_of_a_batch` |

`a_transaction_that_was_pooled_after_its_execution_is_sent_only_after_a_rollback` covers the pool. If the node holds a rival for that nonce, the rival stays, and either can win.

**Cost.** A batch waits for the base block after its preview, so the limit of 96 waiting batches is reached sooner.
