# The CPU time of a wallet's payment

## Problem

A payment through an ordinary wallet cost its operator 490 µs against a floor of 190, on 32 Intel vCPUs, so 30,000 a second barely held. It makes 3.1 requests and 0.6 connections.

The profile is flat, and most samples follow a cache miss. A connection is woken about ten times for one payment, milliseconds apart, and each wake-up finds its socket, task, buffers and futures in no cache.
In a collapsed run, whose threads never slept, a request cost a third of what it did in a healthy one. So the aims were fewer wake-ups, less memory for each connection, and longer runs of requests on one thread.

## Changes

| Change | Reason |
|---|---|
| One task checks all calls that wait for ordering | Each call woke at every change of the chain's progress, polled its whole connection and read an account |
| The log writes while the call waits for ordering, at most every 16 ms if many calls share it | One wake-up less, and a sync costs as much as several payments. A lone sender never waits |
| The log's table is a hash map with a queue for its cleanup | A B-tree with 36-byte keys took three searches and two copies for each transaction |
| New connections fill as few threads as keep each under half load | Eight threads with 4 requests in a batch each ran cold code. A saturated thread closes connections, which moves those of a proxy |
| A thread sleeps 25 µs for each call that waits on it, at most 5 ms | A fixed time would throttle a few clients that call in a loop, now that they share a thread |
| Executors with one worker instead of `current_thread` | The latter writes to an eventfd for each wake-up from another thread, even while it runs |
| The accept thread uses mio, and streams inherit their options | Four system calls less for each connection |
| Plain requests are parsed with httparse, and hyper takes all others | hyper has 20 kB for each connection. See below |
| The three methods of a payment are called directly, and responses are not parsed again | jsonrpsee boxes two futures, and copies and validates each response |
| A batch is parsed in one pass, and hex parameters without JSON | It took three |
| The client table has 256 shards, and forgets a receipt once it has all confirmations | A sweep held the lock of `accept` for 100 ms at 149,000 clients, and each wallet stayed for 60 s |
| The connection table keeps no order | Two B-trees were updated for each connect and close. See [idle connections](idle-connections.md) |
| Admission jobs of 256 transactions, or every 6 ms on a busy node | A signature check has a fixed cost of about 80 µs. It adds at most 3 ms to a payment |
| A transfer is estimated in one run | It took two |

### Why not hyper alone

With every other change, a payment cost 0.75 to 0.82 times that of `639ee01` on a shared machine, and call stacks gave hyper and its buffers a tenth. Replacing hyper would need chunked bodies, `Expect`,
upgrades and every error. So `plain_http.rs` serves only a complete `POST` or preflight of at most 16 KiB with one `Content-Length`, and hands the connection with its unserved bytes to hyper at anything else.
A model's review sent 1,200 connections of pipelined, split, chunked and oversized requests, and found no defect.
