# PAY-14: executed bytes got "nonce too low"

Found by a model tester of 8b6a3d3 (leads). A node that lacked the block answered -32021, after which wallets sign again.

**Cause.** The doubt was only in the message's last words.

**Fix.** Such a node answers error 4. So that a lost race for a nonce still gets a definite answer under retention, it keeps -32021 if the nonce was
unused in a recent state after which it has every block. The promise checker no longer excuses -32021 on such nodes.

**Test.** `a_used_nonce_is_attributed_to_another_transaction_only_if_the_node_has_its_block`. The tester's case `leads/pruned-transaction-reported-as-rival.mjs` passes.
Its setup can time out, because only a further write closes a segment for pruning. Its port sends a transfer each second while it waits.

**Cost.** On such a node, other bytes with a nonce that was used over 10 s ago also get error 4.
