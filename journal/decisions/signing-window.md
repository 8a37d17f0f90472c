# Holding wallets before they sign

## Problem

Near the highest rate of wallet mode, a short stall started a collapse that lasted as long as the load ([wallet-requests.md](wallet-requests.md#the-margin)). Each unfinished payment
polls, downloads blocks and is sent again, so it costs several times a prompt one. Refusing a signed transaction opens a nonce gap.

## Options

| Option | Verdict |
|---|---|
| Refuse `eth_fillTransaction` | Not built. viem repeats it three times, and then makes four other calls |
| Hold it while the pool has a backlog | Not built. A flood of batches would hold regular wallets, which the pool lets pass |
| Release at a fixed rate | Not built. The node does not know its highest rate, and its connection threads can be the limit |
| **A window of unfinished payments** | Built. It holds the arrivals of twice a payment's usual time, and each finalized payment releases a wallet, whatever the bottleneck is |

Only a payment that is in the pool without a gap counts for longer than its usual time, or gapped transactions would hold everybody for free. A hold ends after 8 s with the nonce and not with an error.
The `pending` nonce is held for only 2 s, because [the review](review-of-overload.md) showed that 8 s blocked forced exits.

The runner's wallets used to send their signed bytes at each retry, even while they waited for their nonce. They now skip such a retry, as a real wallet must.

## Results

`lanvale.toml` in wallet mode with 2 million wallets, on 10 vCPUs of an idle AMD EPYC, at 6,400 tx/s. 10,000 overloaded it, and the highest rate was assumed to be 8,000 and not measured.
The pause lasts from 4 to 7 s. Each row is one run, without an audit.

| Paused | Window | Highest p99 (ms) | p99 is back under 1 s at | Peak connections |
|---|---|---|---|---|
| All sequencers | Off | 6,070 | 10 s | 27,000 |
| | On | 4,036 | 12 s | 21,000 |
| The busiest operator | Off | 7,722 | 16 s, and 897 ms until 18 s | 20,000 |
| | On | 6,633 | 16 s | 18,000 |

So the window lowers the peak, but this rate did not collapse without it, and its effect on a collapse is not established. After a pause of the sequencers it recovers later, because
held payments have done none of their work during the stall. At exactly 80%, a pause of 3 s leaves 2.4 s of work, which the spare 20% needs 12 s for. Only cheaper batches make 10 s possible.

## The second design: rate times latency

The first window followed the arrivals, and [did not stop a collapse](wallet-recovery.md). It had three defects.

- Retries and a burst after a pause are arrivals too, so the window grew when it should have held.
- A wallet counted for only 250 ms before its send, and any send ended any wallet's wait. On a saturated node the sends wait in their sockets for longer, so every slot expired.
- Its usual time was a constant. Across regions a payment takes longer than twice that, and wallets were held on an idle network.

The laws below ran in a model with 10,000 arrivals a second, of which the unit tests keep the cases.

| Law | Result |
|---|---|
| Multiply the window by the ratio of the target to the latency | A lasting rise of the network's latency from 300 to 1,000 ms shrank it to its minimum, and 17% of the payments finished in 30 s |
| The same, accepting a latency that a quarter of the window has not lowered | That rise held wallets for 21 s. At five times the capacity it took its own queue for the network's, and reached 6 s |
| **Twice the highest rate times the lowest latency of the last 8 s, as in BBR** | Built. That rise holds wallets for 12 s, at 70% of their rate. Two and five times the capacity keep the chain full at 700 ms |

The window applies only after a payment has been late, so a sudden load is not held. Its minimum of 512 is now for the whole node: 40 chains with 512 each had allowed small chains 4 s of unfinished payments.
A payment counts from its nonce, under its sender, so that the time in the node's own sockets is part of its latency. Nonces that nobody uses cannot keep the window in force.
