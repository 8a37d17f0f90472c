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
64 calls of a connection at once, so the delay is backpressure. A connection that also sends transactions is not delayed.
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

## Outcome proofs

A receipt proves an outcome only while its block is retained, and needs the base header that committed it. The
destination's counter and return queue prove the same under any recent header: a consumed nonce executed exactly if the
queue, which is sorted by nonce, skips it. That takes at most two adjacent returns. The shared vectors include the
forgeries that this invites: returns that end before the nonce, returns that start after it, and a queue claimed to be
empty.
