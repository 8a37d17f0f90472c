# Finality catches up at once after a stall

## Problem

`long-stall.toml` stops finality for 25 s, with 1 s blocks. On 0.4.0, payments sent from 8 s after its end had a p99 of 46 s or more,
against a floor of 12 s, with most cores idle. Ordering stopped 9 s into the stall. Afterwards finality advanced by only three
blocks per block, so ordering stayed stopped for 9 s more. The small step had a reason: a slot's anchor must be within `max_anchor_lag`
of the finalized height, so one jump would invalidate every slot in flight.

## Options

The figures are from prototypes at 4,000 tx/s: the p99 in seconds through the stall, and after it.

| Option | Result |
|---|---|
| Unchanged | 72.1; 56.1 |
| A larger `max_anchor_lag` (48) alone | Over 1% never finished, stranded behind refused nonces |
| No refusals alone | 46.6; 20.8 |
| Both | 38.6; 12.1. But a leader could then always hold deliveries back by 48 blocks |
| Finality jumps, and only the lowest valid anchor advances in small steps | Built |

## Decision

Under rules version 2 one block finalizes up to 256, which bounds the headers in a finality proof. The header carries a wider
`max_anchor_lag` until the lowest anchor has caught up, so no role needs new state. The default `max_unfinalized_blocks` lets ordering
and execution go on through 30 s of a stall, so no backlog of work remains at its end. Relayers restart their deadlines at a
jump, since those count finalized blocks.

With the earlier admission, so as this change's own gain, the full workload passed every check on an idle 32-core machine (seed 71349):
37.6 s through the stall and 12.06 s after it. The price is memory, one state version for each unfinalized block: the nodes
peaked at 32 GiB, against about 14 without a stall on 50 ms blocks.
