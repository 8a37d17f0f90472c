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

So the shared poller and the descriptor table were wrong guesses, at least as the only causes. The commit "Serve RPC connections on threads
with their own pollers" has that design, which was not tried with twelve threads. The profiles were taken after each collapse, and do not show
what starts it. They are flat: half of the time is the kernel's, a third of that for wake-ups, and no function of ours exceeds 2%.

In batch mode the operators take 4.5 cores, so a wallet's payment costs 300 µs more. Not tried: answering a send without the three
thread switches of admission.
