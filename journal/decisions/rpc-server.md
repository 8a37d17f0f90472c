# The RPC server: fitting wallet libraries, and keeping readers away from the chain

## Receipts wait

**Problem.** viem, web3.py, cast and forge passed at once. ethers over WebSocket never returned from its test. It caches
each answer for 250 ms, a null receipt included, and asks again only on a new block. Finality takes about 250 ms and an
idle chain makes no further block, so our reading was that it gets its cached null on the only block there will be. The
test passed with ethers' cache turned off, which supports that.

**Options.** Telling users to configure ethers fails "unmodified". Empty blocks break the rule that an idle rollup costs
nothing. We chose to let `eth_getTransactionReceipt` wait up to 1 s for a transaction in the node's own pool. With ethers'
defaults, a deployment and a cross-rollup call now take 1.6 s together, where one default poll alone is 4 s. A batch shares
one wait. The race remains possible for a client that sends to one node and waits on another.

## Readers

Queries run on four threads, of which one chain can take two, behind a queue of 1,024 for each chain. A subscription is a
cursor into history instead of a queue, so it cannot overflow or skip. jsonrpsee starts a task for each WebSocket message
even if the peer reads nothing, so a wrapper stops reading a connection while its writes are blocked.

Measured on one 8-core VM that ran all 16 nodes, the load generator and the disturbance, with `lanvale.toml` at a tenth of
its rate and 400,000 wallets. The nodes alone used 5.3 cores, so there was little slack. The figure is the median, and the
worst, of the cross-rollup p99 in 2 s windows. Each row is **one** phase of one run. `npm run flood-rpc` makes the
disturbances, against the busiest chain's operator.

| Disturbance | p99 in ms | Operator's memory |
|---|---|---|
| None, at the start | 670, 699 | |
| The explorer's overview polled each second, 60 s | about 725, 809 | |
| None, afterwards | 757, 937 | |
| 2,000 status queries kept outstanding: 26,000 replies/s, 90% of them refusals | 1,134, 1,331 | +22 MB |
| 2,000 unread subscriptions to all transactions, 16 s | 815, 1,373 | +336 MB |
| The same with at most 32 such streams (a second run: 713, 733 before it) | 740, 803 | +36 MB |

- **A wrong guess.** A cursor was supposed to make a slow subscriber free. But each subscription serializes its own copy of
  each block until the socket's buffers are full, and then holds its last item. Hence the separate limit. Broad log
  subscriptions have the same cost and only the general limit; they were not measured.
- **The status flood was a miss,** until the changes under "Status floods" below. The bounded queue protects the query threads, but refusals are parsed and answered on the
  node's own executor, and the operator went from about 0.5 to 1.2 cores. We could not separate that from the flooding
  process's share of the same 8 cores. Next to try: a separate executor for RPC, and to stop reading a connection that has
  been refused.
- **The explorer** lies within the drift between the two quiet phases. Its process used 2 s of CPU in 60 s. It sends a
  fixed number of requests for each chain, and samples 24 messages for latency; subscribing to every outcome would have
  grown with the traffic.

Two attempts at the full reference load on the 32-core machine gave no usable p99, because other processes took 21 to 23
cores. In the second, Chromium showed the 41 by 41 heat map for 55 s with no task over 50 ms.

`npm run time-methods` on the VM gave medians of 2.6 to 10.9 ms for 21 kinds of read, with `eth_chainId` at 6.8 ms, so
scheduling dominates. The slowest were `interlane_getTransactionProof` for an old block, which asks a validator, and a page
of `interlane_getMessagesByWallet`.

## Status floods

Reading the code against the miss above gave three ways in which queries could delay a payment:

1. An immediate refusal invites an immediate retry, so the executor that also admits transactions never went idle.
2. A subscription that falls behind reads its blocks on a query thread, behind up to 1,024 queries. At 2,600 answers/s that
   is 400 ms, about the observed rise, and the load generator learns outcomes by subscription.
3. A batch ran in order, so its transactions waited for the queries before them.

Now a client address has 5,000 queries/s and 500 immediate refusals/s, and further refusals take 1 s. jsonrpsee runs at most
64 calls of a connection at once (later 256, see [admission-and-overload.md](admission-and-overload.md)), so the delay is backpressure. A connection that also sends transactions is not delayed.
Subscriptions have threads of their own, queries run 5 nice levels lower, and a batch's transactions go first. The changes
were measured only together.

Not built: a limit per connection, which the flood's 100 connections would multiply; and a separate executor, which adds a
thread switch to every admission and would still share its threads between refusals and transactions.

`lanvale.toml` at 1,500 tx/s and 200,000 wallets, with the flood for 10 s. Nodes, load generator and flood were pinned to five
cores that other work used too. Old and new alternated over three seeds. p99 is over 2 s windows during the flood.

| | Before | After |
|---|---|---|
| Median p99 in ms | 950, 1,059, 675 | 629, 624, 631 |
| Worst p99 in ms | 1,455, 1,137, 712 | 647, 635, 666 |
| Answers, thousands | 43, 35, 50 | 49, 51, 48 |
| Refusals, thousands | 290, 268, 304 | 29, 27, 30 |
| The operator's CPU seconds | 11.6, 10.5, 14.1 | 7.7, 8.9, 8.6 |

Without the pinning, three more pairs showed no difference in p99 (medians 596, 606, 635 against 587, 666, 602; worst 877
against 939), while the CPU seconds fell from 13.7, 19.1, 13.7 to 7.9, 8.1, 8.0. So the flood hurts only when cores are scarce.

Not covered: a flood from many addresses is bounded only by the queue and the threads, and a client that mixes transactions
into its flood gets its refusals at once.

**The explorer**, at 3,000 tx/s in alternating 10 s phases of one run: the median p99 was 678, 583 and 572 ms without it, and
627, 571 and 572 ms with its overview polled each second.

## Disturbances at the reference load

`lanvale.toml` at 30,000 tx/s on an idle 32-core machine, without the audit. Each disturbance is 100 connections to the
busiest rollup's operator, with 20 requests each, for 4 or 5 s. Figures are the cross-rollup p99 in ms of all rollups in
that window, and the growth of the operator's memory, which also grows by up to 90 MiB in a window without any.

| Disturbance | 0.1.0 | Formatting on threads, memory budget | Final, two runs |
|---|---|---|---|
| None | 577 to 611 | 569 to 604 | 569 to 592, and once 653 in the 2 s after a status flood |
| Status flood | 584 | 568 | 585, 579 |
| Unread `interlane_subscribeOutcomes` | 595 | 581 | 572, 598 |
| Unread subscriptions to all logs | 881; 614 MiB | 594; 1,517 MiB | 581, 619; 117 and 161 MiB |
| Unread `newHeads` | 2,522 | 646 | 608, 589 |
| The explorer in Chromium | | 586 | 577, 571, 571, alternating with 592, 570, 570 without it |

- **`eth_subscribe` did slow everyone.** Its items were built on the executor that admits transactions. `newHeads` looked
  harmless because its items are small, but each subscriber hashed every log of the block for the bloom filter, and small
  items take long to fill a socket. They are now built on low-priority threads of their own, and a header once for all.
- **The first memory budget made log subscribers worse.** A subscription paused once its connection had 256 KiB unsent, but
  only the 64 items in jsonrpsee's queue counted, so every subscription serialized a whole step. Now the step counts.
- The explorer's page had no task over 50 ms in any phase.

## Polling clients

With `client.poll_interval_ms = 100`, the reference load sends about 106,000 status queries/s, half of them to one node.
0.1.0 passed that run, but only because the runner rounded its subscription's times up to the next poll: 31% of the queries
were refused or unanswered. The runner now counts a result when a query that was sent after it is answered, and lifts the
rate limit, since all its wallets share one address.

| Node, with that runner | Cross-rollup p99 | Unanswered |
|---|---|---|
| 64 queries of a batch share a job; a transaction with an unused nonce skips the history | 5,530 ms | 119,100 |
| Also an index of recent receipts, in place of a scan of the speculative blocks | 630 ms, and 627 over 22 s | 0 |

The second build also had cheaper signature checks. The first two changes were not measured separately. Not built:
answering on the executor, which saves a thread switch but lets queries delay admission; and spreading the polls over
the verifiers, which hides the cost instead of removing it.

## One budget for all buffers

Each request and answer had a limit, but 4,096 connections with 64 calls of 16 MiB had none together.

- Smaller limits do not suffice: 4,096 messages of 2 MiB are 8 GiB.
- Counting bytes at the socket does not either. soketto allocates and fills a frame's declared length as soon as it has
  the 14-byte header. So the connection follows frame headers, with soketto's own decoder. It closes after a fragmented
  oversized message, for which soketto skips too many bytes.
- Pausing reads instead of refusing can deadlock, with every connection holding half a request.

So a large request or answer is refused past the budget, and each connection keeps 256 KiB. A refused
`eth_getFilterChanges` would have skipped its logs silently, as one over `max_response_bytes` already did; such a filter is
now uninstalled. One client can still take the whole budget and so deny large requests to the others. The parsed forms of
a request, and an answer while it is being built, are not counted.

## Against the specifications

| Source | Result |
|---|---|
| execution-apis at `074c220c`: its method list, error groups, and its test requests against a devnet, compared by error code and field names | Six methods or subscriptions were added. `newHeads` must not have `size`. Seven unsupported methods, absent header fields and the error codes were missing from our list of differences. A storage key with excess leading zeros is accepted |
| Its codes for refused transactions (1, 2, 800 to 809, 1001) | Not adopted. The client of 0.1.0 takes -32021 to mean that its own transaction may have run, and would report a completed payment as failed |
| Our own header | `mixHash` was zero, although `block.prevrandao` is the parent's hash |
| ERC-7786 (final), ERC-7930 and the attributes of ERC-7985, at `560d14551` | Interfaces, encodings, the refusal of non-canonical addresses and the check of the returned selector agree. A failed call consumes its message; `resend` provides the liveness |
| jsonrpsee 0.26.2 | Its HTTP client refuses answers over 10 MiB, less than a wallet's largest page. `accept` can panic on an oversized answer, but the server's sink has no size limit |
| humantime 2.4 | It joins digits around a space, so `1 30m` is now refused |

## Messages without their source block

The history's index covers retained blocks, but the outbox keeps an unresolved message for longer. A stored row for each
id would cost every message a random write, and change the format. The entries without a block are a prefix of their queue,
so the server hashes that prefix on the first lookup after a pruning and keeps 4 bytes for each, up to a million.

## Outcome proofs

A receipt proves an outcome only while its block is retained, and needs the base header that committed it. The
destination's counter and return queue prove the same under any recent header: a consumed nonce executed exactly if the
queue, which is sorted by nonce, skips it. That takes at most two adjacent returns. The shared vectors include the
forgeries that this invites: returns that end before the nonce, returns that start after it, and a queue claimed to be
empty.
