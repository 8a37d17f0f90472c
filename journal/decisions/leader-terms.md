# Leader terms for validators in several regions

## Problem

With round trips of 80, 100 and 140 ms, the documented setting was a block time of 200 ms, for a p99 of 2.6 s. With 50 ms blocks, a rotation in every view votes only on
a certified parent. Once one validator of seven is dead, every quorum spans three regions, and each of its turns costs another round trip. The judge of slow leaders also took distance
for slowness, and skipped 17 views in 142 blocks of seven healthy validators. Counting only the network, a payment needs 792 ms on average.

## Options

A model's prototype on `639ee01` measured these: seven real validators behind a delaying proxy, 100 tx/s, clients without delay, and a sleep in place of each disk sync. A cell has the block interval, then p50 / p99, in ms.

| Option | Healthy | One dead |
|---|---|---|
| Rotation, 200 ms blocks | 200; 2,464 / 2,642 | 201; 2,546 / 2,714 |
| Rotation, 50 ms | 68; 1,208 / 1,799 | 148; 1,747 / 2,998 |
| The same without skips of slow leaders | 54; 1,077 / 1,327 | 86; 1,436 / 1,642 |
| Two blocks in each log entry, which needs new rules and proofs | 100; 1,041 / 1,235 | 120; 1,267 / 1,577 |
| **Terms of 8 views, with votes up to 4 views ahead** | **50; 998 / 1,195** | **55; 1,176 / 1,436** |

Its failed guesses, simulated with 16 validators: a larger timeout margin alone gave intervals of 50, 87 and 136 ms on three seeds; rotating in the order of regions gave a p50 of 1,842 with one dead;
putting the sequencer beside the proposer gained nothing; and terms with no other change skipped each leader that followed a skipped one, so a term's first two views are not judged.

## Decision

Terms, as a parameter of the validator epoch. In the prototype they were a local setting, which nothing checked, although validators that disagree on leaders cannot make progress. One number, `round_trip_ms`, gives
the term length, the lookahead, the validators' margin and the sequencers' timeouts. Without it all of them have their old values, so one region is unchanged.

The costs: a proposer can censor for a term, so sequencers must wait that long before they blame their leader (600 ms instead of 150); and a validator that has lost its journal waits
for 32 views instead of 4, in which a lying survivor of a forced rejoin can hide more.

## Results

The log alone, simulated, with seven validators of which one is dead and an application that waits 50 ms after each parent: **252 ms** a block with rotation, **63 ms** with terms.

`interlane-bench run workloads/three-regions.toml --rate-scale 0.33 --set wallets.count=400000`: 9,900 tx/s, clients in the zones, one run at raised priority on a loaded machine, whose round trips were 4 ms too long.
The audit was clean.

| ms | Measured | Required |
|---|---|---|
| p50, healthy | 1,208 | |
| p99, healthy | 1,476 | 1,400 |
| p99, one validator dead | 1,823 | 1,600 |

Terms alone missed both bounds. [Removing crossings from a payment's path](region-latency.md) met them; see also [40 validators](validator-traffic.md).

## Longer terms for many validators

Each change of the leader waits for the slowest of a quorum, and each dead leader's term costs a round trip. With 13 of 40 dead on [separate machines](time-budget-regions.md), blocks came every 67 ms with terms of 8 views, and every 57 with 16.

In the simulator, with the measured syncs and pauses, 19 validators of which 6 were dead had a p99 of about 1,600, 1,445 and 1,440 ms with terms of 8, 16 and 32. Healthy ones were unchanged, and 13 validators gained nothing.
So the default term doubles with over 16 validators. Then a proposer can censor for 800 ms, 13 in succession for 10.4 s, and sequencers wait 1,000 ms before they blame their leader, instead of 600.

A slow leader's view is now skipped only before its proposal arrives. Within a term the votes precede the view, so a later skip only withheld the votes to finalize.
