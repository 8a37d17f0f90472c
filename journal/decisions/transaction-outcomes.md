# What a sender is told: no refusal after admission, and `dropped`

## Problem

A wallet that reads an error as a refusal signs the payment again with the next nonce, and pays twice. On a default devnet of
0.4.0, 1,965 of 3,000 concurrent `eth_sendRawTransactionSync` calls got -32005, the code of a refused transaction, without a
hash. The method admitted the transaction and then passed on any error of its wait. Every block woke every waiter into a query
queue of 1,024, so the wait overloaded itself.

The opposite fault: a transaction that got a hash could leave the pool silently, and its status was `null` for ever.

## Errors after admission

The search went through every statement between the pool's `insert` and the socket.

| Path | 0.4.0 | Now |
|---|---|---|
| The wait of a synchronous send fails: full queue, unready node, pruning | That error | It waits on; then error 4 with the hash |
| The node loses the chain during a batch, or during recovery of the senders | -32002 for every entry | Error 4 for the admitted ones |
| A batch's answer exceeds `max_response_bytes` or the memory budget | One error for the whole batch, after its transactions were admitted | The entry that does not fit is replaced. Room for every hash is reserved before admission |
| The receipt itself is too large | -32008 or -32005 | Error 4 |
| Pooled bytes are sent again under overload, or to an unready node | -32005, -32002 | The hash |
| Executed bytes are sent again | "nonce too low" | The hash or the receipt; error 4 if the history cannot be searched |
| The ledger | The same code as a rollup | The same. A validator's full pool is retried by the ledger node, and never reaches a client |
| Shutdown | The connection closes without an answer | Unchanged |

geth answers executed bytes with "nonce too low". We depart from it, because a retry after a lost answer is exactly the case in
which a wallet signs again. The cost is a history lookup for each used nonce, one job for a batch. A node that has pruned the
block cannot tell; it keeps -32021 and says so, since error 4 for every used nonce would leave a wallet that really lost its
nonce waiting.

## Waiting

| Option | Verdict |
|---|---|
| Keep the reruns, and turn their errors into error 4 | Correct, but most of 3,000 callers would get a timeout error for a payment that took 0.3 s |
| A `watch` channel for each hash | Several hundred bytes of `Notify`s for each waiter. Not built |
| **A table from hash to a write-once cell, and one task for each chain that reads each block** | Built |

A waiter registers first and searches second, so no block is missed. The search is skipped while the transaction is pooled and its
nonce is unused, so a send never needs a query thread. The task hands each waiter its block and position, and the waiter formats
its own receipt. Subscriptions to one message use the same table, where each used to scan every block. A waiting call gives up
its place among a WebSocket's 256 concurrent calls, and counts against `max_waiting_calls` instead. The table is tested with
200,000 waiters; a server with that many was not run.

All 3,000 calls of the run above now get their receipt.

## EIP-7966

An older revision of the EIP pools a gapped transaction and returns 5. The current one returns 6 and must not pool it. Applied
literally, that refuses most of a wallet's concurrent sends, because their nonces arrive in any order. So the call waits, outside
the pool, for as long as the sender's next nonce advances, and gets error 6 after a second without progress. The check is inside
the pool's lock. Doing it in the server would have needed a second signature recovery, ahead of load shedding.

The default timeout stays 60 s instead of the recommended 2 s, because a network can have a finality wait above 2 s.

## Dropped transactions

| Option | Verdict |
|---|---|
| Keep the transaction | 620 bytes each. An overload has dropped 225,000 in one run |
| A row on disk | Survives a restart, but the pool does not, so a restart would still give `null` for what was pooled |
| **56 bytes in memory, in two generations, for all chains together** | Built: at least the newest 917,504, in at most 130 MiB, and nothing until there is a drop |

Replacements have their own table, because one account can make them for free and would flush everybody's records.

A drop is one node's fact: the same bytes can execute through another. So receipts are searched first, and only `nonceUsed` is
permanent. It is derived at query time from the finalized nonce, and only if the node still has every block since the admission.
A first design trusted the pool's own "another hash took this nonce". That would deny a payment whose block a snapshot had
skipped, or that a background job had removed out of order.

Every removal from the pool now goes through one function that takes the cause. Forced transactions that a block skips are in no
pool, and are recorded at finalization. Skipped items of a sequencer's batch are not, because their node submits them again.

**Found by the test.** The first test of expiry failed. The timers ran only for chains that had sent something to a batcher, so on a
node that held only gapped transactions they never expired, and could execute days later.

## Room in the pool

One account could fill the space for gapped transactions. A fixed cap for each sender would refuse a busy sender on an empty pool,
and accounts cost almost nothing. A newcomer now evicts the highest nonces of the sender that has the most, if that is more than
it has itself. On the ledger, calls that force items into a stopped rollup wait with their senders' later nonces, so all of such
a sender's bytes count against a sixteenth of the pool for that rollup.

## Outcomes under retention

An outbox entry proves its message's outcome, and was pruned once it was old and consumed. A message that had waited longer than
the retention therefore lost its proof at the moment of delivery. Pruning now uses the counts of one retention period
earlier, for returns too. The first fix used the consumed counts, which still pruned a reverted or expired message whose return was
waiting. A message now counts only once the source has consumed every return that the destination had queued by then. The counts are sampled 16 times in a period, in memory; after a restart, pruning of the outbox pauses for one
period. On a devnet with a retention of 6 s, `interlane status` 3 s after such a delivery failed with "pruned history unavailable",
and now shows `executed`. Storing the time of consumption would have changed the format to save that delay.
