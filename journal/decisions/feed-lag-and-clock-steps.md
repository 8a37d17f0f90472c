# The feed's lag across clock steps

## Problem

A node is ready only while its base feed is current. It estimated the lag by comparing block timestamps with its monotonic clock, and let the estimate
decay by 1/20 for drift. When the validators' clocks stepped back by 10 s, every node read 10 s of lag, and refused payments for 225 s.

## Options

| Option | Verdict |
|---|---|
| Decay faster | A node that really is 10 s behind would become ready as fast |
| Reset on a block that validators mark as their head | The mark is as old as the block. After a pause, every buffered block has it |
| Always poll the validators | Correct, but every node would load them all the time |
| **Keep the estimate, and measure when it exceeds 1 s** | Built |

The first three were rejected by reasoning. A measurement asks all validators for their head. Once the feed has reached the heads of 2f+1, the node was current when it asked,
whatever any wall clock says. It is never newer than the last block's arrival, so a halted log still makes a node unready. In the other direction, a block reduces the
estimate by at most 1 s, so a forward step cannot hide a real lag.

In simulation, every node now stays ready and admits each payment through a 10 s backward step, and through the correction of a 5 s forward step.

## Siblings searched

Every use of a wall clock or a block timestamp in the rollup node, relayer, sequencer and follower. None reads its own wall clock.

| Use | Effect of a step |
|---|---|
| Pruning of a rollup's history | A forward step pruned that much early, for good. Age is now also measured on the monotonic clock, since the process's start |
| The sequencer's cut schedule | The phase of cuts is off while block time runs slow. No timer grows, so it was left |
| The sequencer's slot timestamps and delivery pool | They follow block time by design |
| Relayer, follower | Monotonic time and heights only |
