# Response times of commands, RPC methods and explorer pages

## Method

`npm run time-tools` runs each command and loads each page in Chromium three times, and `npm run time-methods` calls each
read 60 times. They ran once against a new devnet with 3 rollups, and once during `lanvale.toml` at full size, both at
`c123608`'s RPC and relayer code.

**The second column is an overloaded network, not the reference load.** Other processes took 19 of the 32 cores. The nodes got
10, finalized about 19,000 of the 30,000 tx/s and had a growing backlog from the first second, so that run cannot say whether
the explorer or a status flood moves p99. [rpc-server.md](rpc-server.md) has those comparisons at lower rates. The audit
reported one unexpected balance, that of the wallet which the timed commands paid from.

## Results

Medians in ms. Commands include the start of the process and the verification of proofs.

| | New devnet | 40 rollups, overloaded |
|---|---|---|
| `send` | 548 | 1,230 |
| `deposit`, `withdraw` | 579, 597 | 619, 686 |
| `send --quote` | 24 | 33 |
| `balance` | 23 | 706 |
| `balance` of one chain and asset | 20 | 78 |
| `status` by id, hash, wallet | 59, 52, 37 | 65, 57, 57 |
| `channels`, `supply` | 30, 18 | 46, 36 |
| `relay --channel` | 50 | 97 |
| `devnet` until ready; `audit` of 1,000 base blocks (one run each) | 711; 282 | |
| Explorer: front page | 143 | 215 |
| Explorer: search by id, hash, wallet | not measured | 180, 148, 173 |
| 21 kinds of RPC read | 0.5 to 1.3 | 1.1 to 12.7 |
| Slowest single RPC read | 19 | 79 |

No RPC method stands out. The slowest was `eth_chainId`, which does no work and was timed first, so scheduling decides.

## The slowest: `balance`

Payments wait for finality twice, which takes 500 ms. Of the rest, only `balance` was slow: it fetches 656 proofs for 41 chains
and 16 assets. We first suspected the signature checks, but its 0.17 s of user time was under half of the wall time. Its 16
concurrent requests were exactly one chain's assets, so it opened 16 connections for each chain, and waited for one node after
another to fetch a finality proof. It now overlaps chains, with two requests each.

Alternating at 3,000 tx/s: 349, 412, 428, 431 and 413 ms before, and 960, 251, 271, 263 and 321 ms after. The 960 ms was the
first start of a newly copied program. One method that proves all assets of a chain would remove most of the remainder, and was
not built.

## A second attempt

A repeat of the full-size run at `3a74f77` lost 21 cores to other processes, and finalized about 10,000 tx/s. The busiest
chain's verifier fell behind and refused reads as not ready, which ended `time-methods`. `send` took 7.3 s, `balance` 473 ms
and the other queries 33 to 440 ms. The timings at a healthy 30,000 tx/s remain unmeasured.
