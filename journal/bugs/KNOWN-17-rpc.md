# KNOWN-17: waits at a node

Settled by a model developer.

| Item | Result |
|---|---|
| A wait for two confirmations never ends on an idle chain | Reproduced and fixed, for up to 64 confirmations: `WRONG-27-last-event.md` |
| A transaction sticks behind a nonce that another node refused | Follows from nonce order. No node holds the refused transaction, and only its sender, which got a retryable error, can supply it. Meanwhile the successor's status names the missing nonce, the pending nonce is that one, and it is dropped after 3 minutes. It executes as soon as any node admits the missing nonce: `a_transaction_behind_a_nonce_that_its_node_never_sees_executes_once_another_node_admits_that` |
