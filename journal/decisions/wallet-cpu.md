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

## Results

`lanvale.toml` in wallet mode at 18,000 payments/s for 15 s, on 32 idle vCPUs of an AMD EPYC without IFMA, with LTO and without an audit. Three alternating pairs gave 666, 682 and 641 µs for `639ee01`,
and **430, 450 and 438 µs, or 0.66 times as much**, at an equal p99. That includes the faster transfers and signature checks of the same period. This machine needs 666 µs where the Intel one needed 490.

| Operators' µs for a payment, sampled in the first pair | `639ee01` | Now | Floor, estimated for the Intel machine |
|---|---|---|---|
| Connection and accept threads: the kernel | 150 | 107 | 75 |
| HTTP, the executor, allocation and copies | 146 | 59 | 20 |
| Methods, the pool and the state's reads | 89 | 57 | 20 |
| JSON | 34 | 15 | 8 |
| Estimates on those threads, and query threads | 47 | 38 | 15 |
| I/O threads: the base feed, submission, the log, history | 91 | 65 | 3 for the log |
| Job threads: signatures, execution, hashing | 108 | 89 | 45 |
| **Total** | **666** | **430** | **about 190, or 260 at this machine's speed** |

No function has over 9 µs, apart from 18 in the kernel's wake-up of the client, which only a loopback connection has.

The changes' own gains are known only roughly. They were screened on 12 vCPUs beside compilers, at 7,500 payments/s, where equal builds differed by 15%. So each figure is the time of the connection threads divided by that of the job threads, from one run.

| Build | Ratio |
|---|---|
| `639ee01`, two runs; the start of this work | 5.3, 5.1; 5.2 |
| All but `plain_http.rs` and the batch parser, with batches of at most 2, 5 and 10 ms | 5.1, 4.7, 4.8 |
| The same at 5 ms, with threads loaded to 75% | 4.7 |
| With `plain_http.rs` | 4.3 |
| Also huge pages for the heap, which were not adopted | 4.1 |

That machine had four connection threads and kept all busy, so it could not show the gain of fewer threads. It gave 0.83 for the whole, and made the target look out of reach.

## What is missed

- **30,000 payments/s overload this machine**, and 25,500 hold for 15 s at a p99 of 643 ms. No run lasted five minutes, and none had IFMA.
- **A pause of 3 s at 80% of 25,500 does not recover**, for the busiest operator or for all sequencers. The [signing window](signing-window.md) does not prevent it. The generator rose from 4.5 to 9 cores, and the verifiers from 3 to 6.
  A likely cause, not established: held wallets keep their connections, 30,000 on that operator against a limit of about 15,000 with 20,000 descriptors. A refused fill becomes four more calls, each with three retries on four endpoints.
- An early build of this work collapsed at 21,000 payments/s on such a machine, where `639ee01` had a p99 of 2,263 ms. It had the fewer threads without their longer batches. The cause was not isolated.
