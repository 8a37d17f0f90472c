# A further finality wait after a stall

## Problem

With blocks of over a second and a bursty 20,000 tx/s, some payments that were sent well after reorgs and a finality stall took most of a further finality wait.
The `execution` stage had samples of seconds. The cause was unknown.

## Finding it

Each row is one run of 75 s on a machine that did other work, with the nodes at a high priority and their files in memory, except in the first two.

| Blocks, depth; faults | Result | Lesson |
|---|---|---|
| 1.5 s, 3; two reorgs, a stall of 20 s; a quarter of the load | p99 1.11 times the floor | Noise from a shared disk |
| The same at full load, short of CPU | The busiest rollup was 30 s late | Verifiers fetched 3,000 to 4,000 batches again. That looked like the cause, and was not |
| The same with enough CPU | 1.01 times the floor | Not reproduced. But each verifier fetched exactly 666 batches, so that part was no race |
| 1.2 s, 6; a stall of 24 s with a reorg in it | Payments from 4 to 12 s after its end **all finished at the same moment**, up to 8.4 s late. Local ones were on time | Deliveries were held, so the fault was in the batcher |

Wrong guesses: a ban of the leader's previews, relayers that had moved to forced deliveries, and bursts. The fault reproduces in virtual time with two payments a second.

## Causes

1. **The batcher's retry clock was the finalized height.** It stops during a stall, as intended, and then jumps by the stall's length. Ranges that were in flight then timed out, although they
   were being consumed. The pool forgot them, so every later range stood behind a gap until their consumption was final. A stall of about the retry timeout, three finality waits, is enough.
   The relayer had been given a fix for the same jump ([finality-stalls.md](finality-stalls.md)), and the batcher had not.
2. **The pool also forgot ranges in flight whose header was older than half the proof window,** which a jump can cause too. By reading.
3. **Rollup nodes expired announced batches by the wall clock.** Deliveries are uploaded before their finality, so a stall outlasted them. A preview with a missing batch cannot run, and blocks all later ones until
   the base block arrives. Those were the `execution` samples.

## Fix

The clock advances by at most one block for each base block. A range in flight is kept for the whole proof window. The batch cache expires nothing during a stall, or for one lifetime after it; its limit in bytes still holds.

| `finality_stalls.rs`, floor 16.8 s | Before | After |
|---|---|---|
| Slowest payment from 5 s after a stall of 24 s | 20.5 s | Within 1.1 times the floor |
| The same after 30 s | 19.0 s | Likewise |
| Batches fetched again after 50 s | 16 | 0 |

`workloads/stall-and-reorgs.toml` is the last shape above. Its p99 from 10 to 30 s after the stall was 19,780 ms before the fix.
After it, three unaudited runs on an idle machine gave 16,890, 16,890 and 16,873 ms, or 1.005 times the floor. The nodes peaked at 38 GiB in all.
