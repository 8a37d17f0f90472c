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
