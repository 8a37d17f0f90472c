# Where a payment's time goes across regions

With [leader terms](leader-terms.md) alone, `three-regions.toml` missed its bounds. `cargo run --release --example regions` runs the real nodes in
the seeded simulator, with that workload's distances and no CPU time, and prints each stage. Counting only the network, a payment needs 792 ms on average.

| Mean ms, seven validators, seed 1 | Before | After |
|---|---|---|
| From the client to the source's slot | 180 | 85 |
| To its commitment | 86 | 87 |
| Finality depth | 199 | 199 |
| To the delivery's slot | 173 | 109 |
| To its commitment | 84 | 92 |
| Finality depth | 199 | 199 |
| To the client | 143 | 110 |
| p50 / p99 of the whole | 1,071 / 1,375 | 886 / 968 |
| The same with one validator dead | 1,410 / 1,839 | 1,093 / 1,355 |

## Changes

None changes a rule of voting or of commitment. Without `round_trip_ms`, seven validators behave as before.

| Change | Reason | p50 / p99 with only this and the first | With all but this |
|---|---|---|---|
| Every timeout follows `round_trip_ms` | Relayers and mempools took distance for failure, and forced their items through the validators | 1,022 / 1,144 | |
| Storage nodes also send their signatures to the leading sequencer | Saves the way back to the batcher | 946 / 1,037 | 947 / 1,054 |
| Relayers use the nearest node and batcher | Saves up to two crossings for a delivery | 995 / 1,120 | 908 / 1,094 |
| Followers keep their fastest feeds | A fixed set of sources could be all remote | 964 / 1,067 | 932 / 1,044 |

The lookahead also covers two round trips, and a leader is judged by its whole term, so that a validator that is slow in every view is skipped.

## Results

Real processes on one idle machine of 32 cores without AVX-512 IFMA, built without LTO, at 30,000 tx/s. The earlier build ran shortened to 0.4 and unaudited.

| `three-regions.toml`, three seeds, ms | Before | After | Required |
|---|---|---|---|
| p50 | 1,136, 1,157, 1,177 | 974, 985, 981 | |
| p99 | 1,261, 1,479, 1,422 | 1,078, 1,086, 1,085 | 1,400 |
| p99, one validator dead | 1,627, 1,713, 1,588 | 1,513, 1,498, 1,395 | 1,600 |

- `five-regions.toml` passed in one run there: the longest stall was 1,007 ms, and the p99 around each region's loss 3,622, 3,640, 3,516, 1,732 and 1,763 ms.
- A slow validator gave a p99 of 1,526 ms against 1,072, in one run at 6,000 tx/s on a loaded machine, and 1,190 in the simulator. It was not measured at full load on 32 cores. Two runs on 12 cores of a busy machine saturated them, so they decide nothing: at 15,000 tx/s the p99 was 1,606 ms healthy and 2,493 with the slow validator, and at 30,000 a third of the operations failed.
- One region is unchanged in the simulator (528 / 554). In one short run each of `failover.toml` at 4,500 tx/s, `639ee01` stalled for 250 ms and this build for 243.
- Round trips of 200, 250 and 350 ms went from 2,151 / 2,876 to 1,515 / 1,765 in the simulator.
- A censoring proposer among seven delayed no payment beyond 1,327 ms, and 13 successive ones among 40 none beyond 6.2 s, in the simulator.
- `check-promises --rolling-upgrade-from` passed from `639ee01`, with one seed.

## Not built

- Ordering a delivery before its source is final could save an estimated 200 ms. It changes what a reorganization can undo, so it needs a review.
- Nullifying a dead leader's term in advance could save an estimated 70 ms with one validator dead.

[A handover and a slow validator among 40](time-budget-regions.md#a-handover-and-a-slow-validator) were measured later.
