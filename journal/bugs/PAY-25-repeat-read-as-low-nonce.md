# PAY-25: a retry was refused as a repeat

Found by a model tester of the fixes after `8b6a3d3`. After a failover, 5 of 5 calls of viem threw, and all 5 paid. Of concurrent synchronous sends of one
transaction, all but one got error 4 too.

**Cause.** The fix of PAY-1 took any repeat within a second for a second payment, even on a node that had never answered the first.

**First attempt.** Changing the words "already known" to "repeated send" ended viem's advice to raise the nonce, but not the error.

**Fix.** A second payment has been signed a second time, and a wallet can only do that with a nonce that it has read twice or cached. Nodes now remember
the nonces that they give out, for 10 seconds. A repeat fails only within a second of a success on the same node, and only with one of these signs:

| Sign | Sender |
|---|---|
| The node gave out that nonce twice | Concurrent equal payments, or a wallet that signs with the `latest` nonce |
| It gave it out once, and that address or WebSocket has just read the block number | ethers, which caches the nonce |
| The repeat is in a batch with `eth_blockNumber` | ethers, on any node |

A node that only sees the bytes in a block returns the hash, so a failover to another node always succeeds.

**Why no rule is exact.** Take two clients that each read the nonce twice, and then send the same bytes twice to one node. The first means two payments. The
second has polled its nonce, and a proxy has lost the first answer after the node had written it. The node receives the same requests at the same times, so it
gives both the same second answer. A hash makes the first one's payment vanish, and anything else fails the second one's retry. There we choose the error, which
has the hash and says what to do in either case, and which ends after a second. Its code is now -32003 (PAY-32).

Likewise, a client that reads its nonce twice from two different nodes looks to each like a retry. Its equal payments both get the hash, as they do
on Ethereum if they reach two nodes. The earlier rule caught some of these.

**Tests.** In `rpc-sending.test.ts`: "viem's fallback gets the hash from the same or another node after a lost answer", "simultaneous sends of the same
bytes all succeed, unless their nonce was read for each", and the test of executed bytes, which is again as on `8b6a3d3`: no sleep and no retry. All three
were seen to fail without the fix. "Of ethers' concurrent equal payments, only one succeeds" guards PAY-1.

**Cases.** The tester's `1-failover-reports-nonce-too-low.mjs` exits 0, and so do the cases of PAY-1 and PAY-26.

**Cost.** Up to 262,144 records of reads for each node.

## Sequential equal payments across a failover

A later tester's equal payments over viem's `fallback` gave 911 successes for 821 payments. The first node answered once the payment was on its disk, so the next node gave out
its nonce again. With each payment through the next node of a healthy rollup, 200 successes made 57 payments.

**Fix.** If a node has given out a transaction's nonce, it returns the hash once the transaction is ordered, or after 500 ms. Every node's pending nonce counts ordered
transactions. The same script then gave 200 payments. The test is `a_sender_that_has_read_its_nonce_gets_the_next_one_from_every_node_after_its_send`, seen to fail without the fix.

**Cost.** Such a send took 63 ms instead of 12 ms, one run each on a loaded machine. Its receipt comes no later. The project's clients ask a second node more often, because
they hedge after 25 ms. A sender that counts its own nonces does not wait. The wallet workloads were not measured.

**What remains: a failover while the payment is unordered for longer,** in a stall or an overload. The second node then gets the same requests as for a first payment, and must return
the hash. So only the first node could prevent two successes, before it knows of any failover:

| Its answer for an unordered payment | Result |
|---|---|
| The hash (built) | An equal payment through another node vanishes |
| An error, at once or after the client's timeout | viem throws for every payment in a stall, and each then executes. An application that pays again pays twice, without any failover |
| The hash, once other nodes have a copy | The same choice when they are cut off or down. Replicas are unknown to it |

"An equal payment after a failover is refused or takes the next nonce" stops the sequencers, and is expected to fail. The SDK counts its own nonces, and is not affected.
