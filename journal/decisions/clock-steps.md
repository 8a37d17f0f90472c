# Block time under wrong clocks

## Problem

Three validators' wall clocks were an hour ahead for 3 s, as one bad time source would cause. They committed a block with
that time. Timestamps never decrease, and a voter refuses one that is 500 ms ahead of its clock, so the log then halted
for the hour. Reproduced on a devnet with a preloaded `clock_gettime`: no block for the 20 s observed.

One validator whose clock was 2 s behind refused every proposal, and still reported ready. And a timestamp that was a
few milliseconds too early got a vote against it, where the library expects `verify` to wait.

## Options

| Option | Verdict |
|---|---|
| A validity rule that bounds the step from the parent | A network that was stopped for hours would need thousands of blocks to reach the true time |
| Voters bound the step by the monotonic time since the parent | Any tolerance is added once per block, so a faulty proposer can accumulate it. A real correction never gets through |
| Ignore steps in both directions until they last | A validator that was set back would look ready for that long, and fail after a peer was stopped |
| **Ignore a forward step until it has lasted 20 s, or a committed block confirms it** | Built. A restart takes the wall clock as it is, so a stopped network resumes at the true time |
| **Accept the lowest valid timestamp at a slower pace** | Built, for what the first cannot prevent: longer steps, a start with a wrong clock, and backward steps |

With the second rule, proposers wait two block times (at most half the timeout margin more than one), and voters accept
after half of that extra wait. Block time then loses on every clock, so the rule cannot be used to gain a lead. At the
full rate it would never converge. At 1/25 slower, an hour's lead would last a day, and expire messages early for that long.

Both are voting rules, so no rules version is needed, and old history replays unchanged.

A validator is not ready if more than half of the last 4n proposals were too early for it on arrival. A count of
committed blocks would miss the case in which the log commits only the slow validator's own.

On the devnet, a payment now takes 0.6 s right after that step, as before it, and 1.1 s while all clocks are 10 s behind block
time (single payments on a loaded machine).

## Costs

- A real forward correction takes 20 s to reach block time. So does a resume from suspension, which stops the monotonic clock.
- A step that lasts longer still expires messages early, and the lead takes twice its length to disappear.

## Siblings

Every reader of the wall clock was listed. Validators read it only in `proposals.rs`. Consensus timeouts, vote lifetimes,
retention, the handshake and feeds use the monotonic clock or heights. Sequencers and relayers take time from base headers.
The others are clients, and the rollup node's lag estimate, which reads block timestamps.

## Alerts

`interlane_base_clock_offset_seconds` shows a wrong clock in either direction. The alert for stalled commitments counted
blocks, so one stuck payment never raised it. Validators now report the age of each chain's oldest uncommitted input.
They were chosen over rollup nodes because the alert must fire when all of those are down.
