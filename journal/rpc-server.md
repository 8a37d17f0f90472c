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
- **The status flood is a miss.** The bounded queue protects the query threads, but refusals are parsed and answered on the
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

## Outcome proofs

A receipt proves an outcome only while its block is retained, and needs the base header that committed it. The
destination's counter and return queue prove the same under any recent header: a consumed nonce executed exactly if the
queue, which is sorted by nonce, skips it. That takes at most two adjacent returns. The shared vectors include the
forgeries that this invites: returns that end before the nonce, returns that start after it, and a queue claimed to be
empty.
