# A price of forwarding

## Problem

A delivered call takes its whole gas limit of its chain's delivery window, and can spend nearly all of it on the fee of a next message. Two goals conflicted:

1. A sender raises a chain's base fee only by what it pays that chain. Rules 2 and 3 count the whole gas limit on each hop, so a route raises prices at as little as 1/64 of the cost
   ([KNOWN-10](../bugs/KNOWN-10-cheap-floods.md), [SEC-48](../bugs/SEC-48-reward-of-forwarded-fee.md)).
2. A flood must become dearer while it lasts. Counting only the kept part let one fill the window at the minimum price ([STUCK-75](../bugs/STUCK-75-forwarding-flood.md)).

The earlier entries concluded that one price cannot do both, and that a second one needs new fields in commitments and headers. The first half is right.

## Options

| Option | Verdict |
|---|---|
| A second price for all messages, in headers | A cheap route would still raise what every sender into that chain pays |
| Count a fee only on the first chain of its route | Several chains, each below its target, could flood a further one at constant prices |
| The sender prepays each hop's share of the window | Every call would cost about twice as much, and one of 8 million gas would no longer fit a transaction |
| Let the window hold only gas that is kept | Nobody knows that before execution, so the window would have to allow 64 times its safe size |
| A fixed allowance of forwarded gas, with a surcharge above it | A chain that mostly forwards would pay it while nearly idle |
| **A second drain time that prices only forwarding** | Chosen |

The base fee counts what the chain has earned. A slot of the gateway holds the drain time of rules 3, which counts everything. The send of a delivered call pays the ratio of the
two prices, and the chain keeps the excess, which then counts in its base fee. The chain that charges is the one that knows both prices, so no header changes.
While the whole load is below the target the ratio is 1, and contracts with fixed gas limits see no change.

The relayer may be the sender, and its reward is a share of the whole fee. So the reward counts as earned only up to the usual share of what the chain keeps.

## Result

`run_forwarding_flood` sends one chain 1.9 times its target, and lowers the forwarded part by a tenth after each failed send. The minimum price is 100. It is deterministic.

| Rules | After | Base fee | Forwarded share of the last fee | The chain has earned, billion wei |
|---|---|---|---|---|
| 3 | 100 s | 287 | 93% | 2.4 |
| 4 | 100 s | 110 | 33% | 10.0 |
| 4 | 200 s | 184 | 19% | 31.6 |
| 4 | 300 s | 374 | 14% | 77.0 |

Under rules 4 the flood pays the chain four times as much in its first 100 s, and other users' price has risen by 10% instead of 187%. Then it doubles about every 100 s.
At 0.9 times the target, both versions give equal results. STUCK-75's experiment on real processes was not repeated.

## Cost

During such a flood an honest multi-hop call needs more gas, or its send reverts. The ratio never exceeds the factor by which rules 3 would have raised the base fee.
Each block reads one more key, and writes it only while that drain time is ahead.
