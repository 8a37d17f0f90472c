# Following the base layer without trusting a validator

## Problem

Every node needs the headers and its own chains' inputs within a millisecond or two of their certification. It must not
download whole blocks, and any one validator may be dead, slow or lying.

## Detecting omissions

A Merkle proof shows that a record is real, not that none was left out. A validator could keep a follower's chain
frozen while feeding it fresh headers.

| Option | Cost for a process that follows 250 idle rollups (arithmetic) |
|---|---|
| Send every followed record with its proof in every block | 250 x 640 B x 20 blocks/s = 3.2 MB/s |
| A sorted tree of changed chains, with absence proofs | a second proof type to get right |
| **A bitmap of changed chains in the header** | at most 125 B per block for 1,000 chains |

Each block input names its parent's input hash, so a follower checks a block's inputs backwards from the proved record.
We first left that field out to save 32 bytes. A node that backfills from an old height has no earlier record to start
from, and so could not check the first inputs that it received.

## One subscription or several

With one subscription, a paused validator costs a silence timeout, which cannot be much below two block intervals plus
the log's own view timeout without false alarms. That is most of a 500 ms stall budget. A feed instead holds f+1
subscriptions and takes each block from the first. Validators send twice the follower traffic, but a duplicate is dropped
by its log index before any signature is checked. "Caught up" needs f+1 validators to have reported their head, so one
liar cannot make a restarted node answer from old state.

## Finality after a stall

Letting the finalized height jump when a stall ends would put the anchor of every slot in flight more than
`max_anchor_lag` behind. The leader's signed chain would be dead, and it could only equivocate or time out. We saw this
while writing the anchor rule, before any run. Finality therefore catches up by a quarter of the allowed lag per block:
12 blocks by default, so a 10 s stall is made up in under a second.
