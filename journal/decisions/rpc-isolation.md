# Keeping one client from exhausting the RPC server

## Problem

Three faults had one cause: jsonrpsee's server handles a message before and after our middleware sees it.

- It answers invalid JSON and overlong batches itself, so their memory reservation was never released. 64 invalid messages of
  16 MiB on an open connection took the whole budget.
- It serves HTTP/2 with 200 streams a connection, and counts requests as connections. 21 connections with unfinished bodies got
  everyone else status 429.
- Its ids are unsigned integers, it answers a batched subscription twice, and it calls a subscription over HTTP an internal error.

## Options

| Option | Verdict |
|---|---|
| Release a reservation when an error is seen in the written bytes; rewrite ids before jsonrpsee parses them | Parses each message twice, and guesses which message an answer belongs to |
| Replace jsonrpsee | Its method macros, typed clients and subscription bookkeeping have no fault |
| **Keep its method table; serve HTTP/1.1 with hyper and WebSocket with soketto; parse the envelope** | Built |

A message's reservation is now a value that its task owns. The old tracking of frames that precede the handshake is gone, because
only the upgraded stream is inspected. HTTP/2 was never documented, and a reverse proxy speaks HTTP/1.1 to its backend. The listener
is the runtime's, with a backlog of 4,096 instead of 128. The two servers' CPU cost was not compared.

## Shared limits

The search covered every counter and table in the server. Connections, buffered bytes, subscriptions, outcome streams, filters,
queued queries and waiting calls could each be filled from one address.

| Policy | Verdict |
|---|---|
| A cap for each address | A reverse proxy and the benchmark are one address, and would get a fraction of the configured limit |
| An address may hold as much as is still free | One address gets half, and a dozen take everything |
| Evict from the largest holder | Best against many addresses, but cancelling a request that is half admitted is what the sending path must avoid |
| **Any address may fill the limit; a further quarter is for addresses that hold at most 1/64 of it** | Built. It takes 17 addresses to exhaust, and no configuration loses capacity |

Query threads were one queue in order of arrival. Each address now queues behind its own jobs, so another address waits for two of
them instead of 1,024. A connection over the limit gets an error that names it, instead of a reset.

## Limits by cost

One address with 50 pairing calls outstanding sends only 10 requests a second, yet made another wallet's payment take 20 s on 0.4.0.

| Option | Verdict |
|---|---|
| A weight for each method, or the gas limit | Wrong for a call that ends early, and for a lookup that happens to decode a block |
| A cap on each address's thread time | Refuses work on an idle node, and would throttle every unlisted proxy |
| **Measure each job, and move an address that exceeds 5% of a thread to separate threads** | Built. A heavy address keeps the threads that it had on 0.4.0, and competes only with other heavy ones |

A cached block takes no thread, but a full one has 600 kB, so each 32 KiB of an answer counts as a query. Both costs are known only
afterwards. governor cannot overdraw a bucket, so a small token bucket for each client replaced it and its global lock.

A trusted proxy's connection counts for the client of its current request. Closing idle connections at the limit would race with a
wallet's send, which viem does not retry, so answers near the limit carry `Connection: close` instead.

viem cannot read the body of a failed WebSocket handshake, and ignores an error whose id is null. So a refused WebSocket is accepted
for a second, and the id of an oversized message is read from its first bytes.

Not covered: an address's first expensive query runs on the ordinary threads, 17 addresses can still take every connection, and the
admission queue is shared by all senders.

## Answers by size

The log scan counted logs, and a log can have 2 MiB. Sizes are now estimated from the block, and the scan stops at
`max_response_bytes`, before any JSON exists. Blocks and receipts are checked likewise, and each estimate is reserved in the budget.

One query over 1,400 logs of 256 KiB grew an operator of 0.4.0 by 427 MiB before it was refused, and now grows it by 10 MiB
(one run each).

One block can hold more logs than any answer. Letting a single block exceed the limit would make the limit depend on gas, so the
cursor can point into a block instead. Filters and subscriptions use that by themselves, and `interlane_getLogPage` offers it to
queries. One receipt is bounded by its transaction's gas, and always fits the default limit. A subscription's cursor is a count
of sent items. Keeping an iterator would pin a whole block for each slow subscriber, outside the budget; the price is that a block
too large for the cache is decoded again for each 8 MiB.

A block is still decoded whole, so each query thread can hold one block beside the budget.

## go-ethereum's client

We read `ethclient`'s `getBlock` and the JSON decoding of transactions, and did not run them. It checks the signature unless `v`,
`r` and `s` are all zero, and compares the emptiness of `transactions` and `uncles` with their roots. alloy derives `v` from the
chain id, so unsigned transactions have a type of their own. The roots change only in the JSON of an empty block, and no hash
changes. `ethclient` computes `Block.Hash()` and a delivery's `Hash()` from RLP, so those differ from ours; nothing short of
Ethereum's own header would fix that.
