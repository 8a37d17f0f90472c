# Catch-up that keeps its progress

## Problem

One account could stop a rollup for good, with 200 to 320 valid transactions that spend 16 million gas each on pairings. Four rules combined:

1. The live feed keeps an input for one proof window, 32 s. Execution took an input that had left it for a replaced one, and abandoned the running job.
2. Entering a replay rolled back every unfinalized block.
3. A replay never attested. It assumed that other verifiers had committed its blocks, but here all were equally slow.
4. A replay that looked slow was dropped for a snapshot, although no snapshot can be ahead of the last commitment.

Each rule was harmless for one lagging node, which is all that the tests had. They were spread over five local variables and three places that
executed blocks. Validators were not at fault: they accept an attestation to any uncommitted input, of any age.

## Options

| Option | Verdict |
|---|---|
| Keep uncommitted inputs in the window for ever | Bounded by the cap on uncommitted work, but a verifier that restarts has no such window, and still needs a replay that attests |
| Price precompiles by time | Needs new rules, and a slow machine or a long outage leads to the same state |
| **Run attestation and finalization beside every source of blocks, and never discard a block whose input still matches** | Built |

The first two were rejected by reasoning. `chain/sync.rs` is the state machine, without I/O. `chain/job.rs` is the one execution job. It ends after 50 million gas,
so a slow block is attested to while its successor executes. A replay skips the blocks that the node already has, by input hash, and hands its commitments
to the same task as the live feed. A commitment from the live feed waits until all earlier ones are checked, so each committed block keeps its state root.

The services came first. `ChainHandle` had 88 methods that could reach all state, and five writers had to remember a signal. Each service now holds
only what it calls, and the one writer of `Progress` derives the signals by comparing before and after. No channel was added.

## Rebuilding every node after pruning

This took 40 s, and 110 s with one node of each role paused, against 8 s without retention.

| Cause | Change |
|---|---|
| With all consumers down, no snapshot can prove that its omitted outbox entries were consumed. It was accepted only after batches had been missing for 30 s, since pruned and unreachable looked the same | A batch that 2f+1 storage nodes deny is pruned, because one of them is correct and certified it. Silence still waits 30 s |
| A paused peer had 60 s for its first chunk | All peers get an empty request at once, and only those that respond within 1 s are sources. The timeout doubles with each failure |
| Consumers' nodes were asked in turn, three times for each source | Hedged after 150 ms. A consumer that failed is asked once in an import |

Hedging the download itself was rejected by reasoning: a busy peer needs seconds for its first chunk, so a node would start several exports, and then
settle for an older snapshot of the storage group. In simulation the rebuild now takes 1.1 s, and 4.2 s with a validator, a sequencer, the operator and a verifier
cut off. The three changes were not measured separately.

A first version never asked a failed consumer again. A test that wipes all nodes then loaded no snapshot, because the consumer was a moment behind.
An import that would otherwise give up now asks once more after 1 s, which the figures above do not include.

## Result

On a devnet with two rollups, on an overloaded machine, one run each. One payment and one message with a 3 s deadline were sent into the rollup meanwhile.

| Build | Pairing transactions | Finalized | The two messages |
|---|---|---|---|
| 0.4.0 | 240 | None in 210 s. Each verifier dropped its replay for a snapshot of block 0 | Unresolved |
| Now, unoptimized | 200 | 62 at 35 s, 124 at 73 s, 186 at 114 s, all at 123 s | Delivered at 120 s. The second had been ordered before its deadline |

Under rules version 2, where a pairing costs ten times the gas, 790 messages of 8 million gas each had all executed after 17 and 12 s, in two runs.
A failing message behind them was refunded by then. The second run also checked that a payment behind them had arrived.

## Siblings searched

| Searched | Found |
|---|---|
| Readiness | A stuck verifier was ready as long as nothing was committed, which is when it is needed. `/ready` now fails once an input has waited 2.5 s. Reads of the finalized state still work |
| Where a replay starts | At the chain's last finalized input, so after an idle day it read a day of base blocks, or pruned ones. The height now advances with the feed |
| Rebuilding each node in turn under retention, with undelivered messages; an outage of all verifiers with uncommitted blocks | Nothing further; both are tests |
| Previews | Any batcher could use up the leader's capacity. The leader has its own |
| Snapshot exports | Unbounded for a registered peer. Now two for each peer and chain |
| Deliveries for relayers | Unbounded jobs on the threads that checkpoints use. Now 32, first come first served, since relayers have no identity |
| Batch fetches | One hung storage group could hold all 128 permits. Each group has its own |
| Submission, announced batches | Already bounded for each batcher |

## What remains

- Unfinalized blocks are in memory only, so a restart repeats the work since the last commitment.
- A live block that outlasts the retained base headers and then needs one is executed a second time, by a replay, which holds its own.
- A peer that responds can still withhold a snapshot for 60 s, or send 2 MiB every 10 s.
