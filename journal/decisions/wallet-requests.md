# Serving ordinary wallets

## Fewer requests

On 0.4.0, unmodified viem needed 15 requests and 920 ms for a cross-rollup payment. It prepares a transaction with four reads, and after
a null receipt it backs off and downloads every new block. `eth_fillTransaction` replaces the reads. Holding a receipt query, also for an
unknown hash, replaces the polling: a message's id is unknown to its destination until the delivery. One task for each chain reads a
finalized block once and wakes waiters by hash. ethers and web3.py read the latest block instead, so its JSON is built once.

## One endpoint for the outcome

A source's node usually does not host the destination.

| Option | Verdict |
|---|---|
| Forward each call to the destination's RPC | A second held call for each payment, and an unproved answer |
| Acknowledge each executed message on the source | A third finality wait, and a change of the rules |
| **Follow the destination's proved counter and returns, once for each channel** | Built. One request for each finalized base block while any call waits |

A nonce below the proved counter has executed unless the return queue has it. The source's own state is read after the proof, so a return
that it has consumed meanwhile is not missed. The price is that such a node knows neither the delivery's block nor its revert data.

## Waiting calls

With 200,000 calls waiting for unknown hashes, another wallet's payments took 750 ms at the median and up to 1,681 ms, and 132,000 of the
calls ended in an error. Each call searches the disk once, the query queue of 1,024 refused most, and they all retried every 250 ms.
Waiting calls have a limit of their own, so their searches now queue without that refusal. The payments then took 506 ms, and at most 530 ms.
In a further run all 200,000 calls got their answer, and the operator peaked at 800 MiB.

## Connections

The runner's wallets open about 0.75 connections for each payment. At 30,000 payments a second, the busiest operator's listen queue
overflowed. A lost SYN costs a second, the wallets retry and fail over, and the run does not recover.

| Node, `lanvale.toml` in wallet mode at 0.3 of its length, one run each | Result |
|---|---|
| Four shared I/O threads, at 21,000 payments/s | The backlog grows from the start |
| Eight shared I/O threads | Collapses, with 29% of the machine idle. `epoll_ctl` spins on the poller's mutex |
| An accept thread, and eight threads with their own pollers | Collapses likewise |
| Also the descriptor table grown at the start, because each doubling blocks `accept` | Collapses within the first 2 s, on two machines |
| **Twelve shared I/O threads**, at full length | A cross-rollup p99 of 594 ms, with 13.5 cores for the operators |
| Twelve shared I/O threads, a later build, seed 7301 | 590 ms at first; then the backlog grows, and 9% of the operations fail. Not bisected |

So the shared poller and the descriptor table were wrong guesses, at least as the only causes. The profiles were taken after each collapse, and
did not show what starts it.

## Passing a query thread on

The first cause was found by making it worse. Threads that slept 2 ms between batches of events collapsed at once, and only
`eth_fillTransaction` was refused. A fifth of the payments call a contract, so the busiest rollup needs 3,400 estimates a second, and it has
two query threads. A finished job released its lease to a connection's task, which then started the next job. Each lease so waited for a turn
of a busy I/O thread, and the rollup's queries stopped at two per turn, beside idle cores.

The waiting tasks now run on the query threads, so the thread that ends a job starts the next. That change alone raised the first seconds'
rate from 16,000 to 24,000 and more; after it only the machine's CPU was short.

## CPU of a request

A payment makes 3.1 requests and 0.9 connections. The table has shares of 32 cores at 21,000 payments/s, by `perf`, one run each. Only the first
row had link-time optimization.

| Design | I/O, connection and accept threads | Wallet processes | p50 (ms) |
|---|---|---|---|
| Twelve shared I/O threads | 40.7% | 12.8% | 547 |
| Eight threads with their own pollers | 43.0% | 13.9% | 551 |
| Four such threads | 38.9% | 12.8% | 549 |
| Two | collapses | | |
| Eight, with huge pages for the heap | 44.7% | 14.8% | 551 |
| Eight, with 32 allocator arenas | 43.6% | 14.2% | 560 |
| Eight, in batches every 2 ms, beside 4 cores of other work | about 42% | 11.8% | 570 |

A request costs about 100 µs in every design, 37% of it in the kernel. The rest is flat: 18% of its samples are in the first 16 bytes of a
function, which suggests instruction cache misses, and 14% follow an atomic instruction. Address translation and the allocator's locks were wrong guesses.

Batches were first rejected for their 20 ms. That was wrong too, because near the limit the cost of a wake-up is the wait for a core. With 5 cores idle,
threads waited longer than they ran. At 25,500 payments/s, beside other work:

| Threads | Context switches/s of a small operator | Its threads' wait (cores) | Cross-rollup p99 (ms) |
|---|---|---|---|
| Eight, woken for each event | 11,000 | 2.9 | 1,489 |
| **Eight, in batches every 2 ms** | 4,000 | 1.3 | 646 |
| Six, every 1 ms | 5,000 | 1.3 | 884 |

Twelve threads without batches only waited more. Not tried: an HTTP parser of our own in place of hyper and the CORS layer, which take about a
fifth of a request, and profile-guided optimization.

## The margin

With the design above, a full run held 600 ms for 55 s and then collapsed. These are full runs of `lanvale.toml` in wallet mode, in the order
in which they ran, on 32 vCPUs with IFMA and no other work.

| Seed | `execution_niceness` | Wallet processes; their nice value | Result |
|---|---|---|---|
| 9111 | 10 | 8; 10 | A tenth of the payments stalls from the start, and all do after 35 s |
| 9112 | 0 | 8; 10 | p50 stays at 560 ms, but a tenth of the payments waits for up to 40 s |
| 9112 | 10 | 16; 10 | Collapses after 20 s |
| 9112 | 0 | 16; 0 | **Passes**, p99 687 ms |
| 9112 | 5 | 16; 0 | **Passes**, p99 642 ms |
| 9112 | 10 | 16; 0 | Collapses within 10 s |
| 9113 | 10, operators 5 | 16; 0 | Likewise |
| 9113 | 0 | 16; 0 | Likewise |
| 9114 | 10 | 16; 0 | Likewise |
| 9114 | 10, huge pages for the heap | 16; 0 | Collapses after 16 s |

**The generator was one cause.** In the second run 22% of the machine was idle, while the process of the busiest wallet used its whole core and the
others half of theirs. There is now one process for every two cores.

**Wrong guess:** that the wallets' retries take the CPU from nodes of a lower priority. Lowering the wallets' priority did not help, and was removed.

**Not established:** that the nodes' nice value is the other cause. The eighth run repeats the settings of the fourth as a control, and failed. `rush.toml` also
needed 7% more cores in that period, so the host had become slower, and the last five runs cannot be compared with the first five. The
default stays 10, because it has a measured gain beside validators (`scaling-out.md`), and the only passing run of `rush.toml` among four settings had it (`rush-margin.md`).

What limits the rate is that overload sustains itself. A healthy run opens 1.7 million connections, and a collapsed one 4.3 million,
with 4.4 million retries, and finalizes about 8,000 payments a second. Two ways are open: a cheaper request, and refusing `eth_fillTransaction`
early while a node is behind, so that no further payment starts.
