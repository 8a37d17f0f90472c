# A node that falls behind

## Problem

In one 30-minute run, a verifier whose machine lost 1.3 cores took 13 GiB against a limit of 2.5, and was unready for six minutes
([retention.md](retention.md)). The next run did not show it, and we suspected that cheaper eviction had helped. It had not: confining
release 0.3.0 to two of its eight cores for 30 s reproduces it. Ten minutes later that verifier had 14.6 GiB.

The first run's samples had the cause. In each 10 s the node still executed 9,000 blocks, but finalized 700 to 1,700. Three things fed each other.

1. **Execution took 32 blocks in a job, and checking took one.** Once jobs queue for longer than a block time, only execution keeps up. Nothing
   limited the blocks in between, and each holds a version of the trie.
2. **A lagging verifier hashed twice.** It skipped to round numbers to attest to blocks that the others had long committed. Each skipped
   commitment was then hashed on a side branch of the versions, with an eviction sweep whose result was thrown away.
3. **Eviction ran at its maximum, and freed nothing**, because those versions held the evicted nodes. Its 100 to 180 MB/s saturated the disk.
   From the code, job threads then block on flushes, which lengthens the queue in 1.

The simulator could not have found it: its jobs took at most 0.5 ms. It now has a fault that delays them by up to a second.

## Options

| Option | Verdict |
|---|---|
| Check only the newest of several commitments | A false root in between would go unnoticed, and be served |
| Hash in the execution job whenever the chain lags | The busiest chain would have one thread instead of two just when it must gain on the head |
| A fixed limit on unfinalized blocks | It must allow for a finality stall, which makes it too large to help |
| Return an arena's excess chunks | Needs nodes to be moved, and treats only the symptom |
| **Hash all committed blocks first, in order and in one job. Pause execution 16 blocks after an unhashed commitment** | Built |
| **Evict in proportion to the trie's growth, not to all that an update allocates** | Built |

The first four were rejected by reasoning. Sixteen is where execution would otherwise hash the blocks together itself.

## What each gains

**Order and backpressure**, in simulation, on an operator over 20 s. With a job delay of 200 ms it held 276 blocks and became unready; now it stays
ready. With 800 ms it held 362. Both now stay within the tests' bound of 32.

**The eviction rate**, in a test with 200,000 keys and a limit of 12 MiB that holds all versions for 100 blocks. Passing a page now also costs a quarter
as much of the sweep's quota.

| Rule | kB written before | While held | 1,000 blocks later | Final MiB |
|---|---|---|---|---|
| By allocated lines; the reserve grows by 8 times the excess | 597 | 6,840 | 688 | 18.3 |
| By growth; the reserve grows by the excess | 565 | 2,115 | 413 | 16.3 |

`--bench memory_budget` took the same time with both, one run each. The smaller reserve was a wrong guess, though: under the reference load the states
then gained 2 MB a minute. With four times the excess they gain 0.5.

**Both**, under the reference load, with one verifier confined to two cores for 30 s. Each row is one run.

| Build | Minute | States before and after, MiB | Highest resident size, MiB | Ready after the 30 s |
|---|---|---|---|---|
| 0.3.0 | 12 | 2,570; 10,741 | 15,003 (mean of a minute) | not within 170 s |
| Both changes | 12 | 2,572; 2,647 | 4,797 | 14 s |
| With jemalloc | 7 | 2,571; 2,665 | 3,820 | 12 s |
| `a7c9744` | 30 | 2,571; 2,612 | 4,127 | 28 s |

Only the busiest chains fall behind now; before, all 40 became unready. [figures-many-machines.md](figures-many-machines.md#an-hour) has the current build.

## Found on the way

**A silent validator delayed a start by a block.** The change shifted a test's random choices, and with 6 s blocks the first leader was voted out.
A feed needs the heads of f+1 validators, and left a validator for a further one only at its second report. If the other one was still
catching up, the leader was unready for a block while its peers counted missed heartbeats. The feed now moves on at the first report.

**An empty node built each genesis twice** since 0.3.0. The chain now gives its own to the first snapshot. A wiped verifier was ready after 26 s at
minute 11 (42 s at minute 10 before), and after 87 s at minute 33 (126 s at minute 28). Those runs include the other changes, and one more:
a replay now hashes a span's last blocks in order, because it reads their commitments from the next spans.

Review found a defect in the reuse before its release. All descendants of a genesis share a store of bytecode, so an abandoned replay
could hide that a lying peer's snapshot lacked a contract. The node would have stored it, and failed at its next start.

## What remains

- A chain that lags by more than 5.5 s fetches its batches again, and recovers their senders without hints. That takes up to 2.4 cores while it catches up.
- During a finality stall all versions must stay, so the states exceed their limit, and keep that memory until a restart.
