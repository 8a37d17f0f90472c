# Simulation of the whole network

## Problem

Each service's tests script the failures that its author thought of. The remaining bugs need several faults to overlap, and
a run on real processes takes a minute and does not repeat.

## Decisions

- **Production services, started as a process starts them.** Lies are interceptors around honest nodes.
- **Faults are intervals, not events.** Whenever the active set changes, the injector derives every link, clock, disk and
  process from it. Overlapping faults then need no undo logic, and any of them can be skipped to narrow a failure down.
- **Many short runs.** A seed has 5 s of load and 2 to 11 faults, and costs about 2 CPU-seconds with real signatures.
- **The oracle is the product's audit**, plus checks from the clients' side. Each payment has its own recipient, so a final
  balance shows whether it was paid zero, one or two times.
- **Planted bugs are patches**, so the product has no switch that weakens it.
- The simulator is a Cargo example. As a binary, feature unification would put the simulated runtime into the product.

## Planted bugs

Failing seeds among the first 100 at c61ee8a. Without a patch all 100 pass.

| Bug | Seeds | Reported as |
|---|---|---|
| An unfinalized root is accepted | 5 | P2 |
| The nonce check is skipped | 10 | P3 |
| A return is paid twice | 21 | P1 |
| One verifier is counted twice | 15 | A commitment that differs from re-execution |
| A losing slot's state is kept | 71 | A node halts the chain |

**The first attempt missed the nonce bug in all 100 seeds.** Honest batchers filter gaps, and the lying ones only reordered
entries, which breaks the proof. So no correctly proved gap ever reached execution, and 2,000 earlier seeds had said nothing about
that check. Lying sequencers now put such ranges into their own batches. In the same attempt an unrelated alarm failed one seed,
which the script would have counted as a find; it now runs the unpatched build first.

### With a corrupt committee

Failing seeds among 20 from 20,000,000 at 47be05d. Without a patch all 20 pass.

| Bug | Seeds | Reported as |
|---|---|---|
| A release does not debit its producer | 7 | `overspending`: more than the rollup's funds |
| A release to another chain is accepted | 13 | `overspending`: no release |
| An unknown asset makes the destination wait | 20 | `interference`, in 19 of them |
| A return may carry a message to a third chain | 20 | `impersonation` |

Nine candidates were first built into one program, each behind an environment variable, and run on 8 seeds:

| Removed check | Found | |
|---|---|---|
| Overdrafts | 8 | Only as an overflow, a panic or a halt |
| The root of a release proof | 1 | As a halt |
| The consumer of a release | 0 | |
| The asset of a release exists | 0 | Probably harmless alone: an unknown asset has no balance to release |
| Old entries are void; a message's source; a callback's key; a return's route; an unknown asset reverts | 8, 7, 8, 8, 8 | |

**No candidate was reported as `overspending`.** The check compared only sums, and the rollup's unspent supply hid every small
theft. It now also requires a finalized release for each consumed value, and the committee also tries to spend all its funds again.

`verifier-counted-twice.patch` had stopped applying, unnoticed. The script now checks every patch first, and counts only the failure that a patch names.
At 47be05d the five older bugs, in the order of the first table, fail 4, 4, 11, 11 and 35 of the first 60 seeds.

## What it found

| Finding | Frequency | Outcome |
|---|---|---|
| A seed did not replay exactly | Each of 3 tried | `tokio::sync::watch` wakes several receivers in random order. Replay became exact once the validator stopped using it |
| Queues from one rollup never moved with its operator and a verifier gone | 2 of 120 | Gone after relayer fixes made at the same time; the cause was not isolated |
| A relayer kept fetching from a dead node, and each failure made it leave the next, healthy node before that one had answered | 1 of 2,000 | Not seen since node selection was rewritten in a244c06 |
| After a long partition a node was ready as soon as its feed had caught up, and answered from state 10 s old. That breaks P6 | 5 of 2,400 | Fixed in c6eee56 |
| A node that was cut off between catching up and its next block took the first block after the partition as new, and answered from state 20 s old. That also breaks P6 | 1 of 20,000 | Fixed in 39f0966, with a regression test |
| With retention, a returning node waited 30 s for a pruned batch before it loaded a snapshot | At least 3 of 5,600 | Rarer since c6eee56, and still open: one more was confirmed in 20,000 seeds |

The last three needed outages longer than the first schedules' 3 s. The last one failed no check: it showed only as the slowest
recovery, which is why a search prints that.

Five more of those 2,400 seeds failed because of the check. A validator that flips bits does send conflicting votes, so that
alarm was right. It now names the signer, and is accepted only for the validator that the schedule makes lie.

## Long runs

| | Seeds 100,000 to 109,999 at 82cb28c |
|---|---|
| Failures | 0 |
| Transactions | 1,077,335 |
| Messages executed, refunded, returned | 484,519, 78,239, 75,185 |
| Base blocks finalized, dropped | 750,992, 8,544 |
| Epochs ended, rival slots signed | 15,328, 33,104 |
| False roots signed, forged deliveries, corrupted messages | 163,616, 185,734, 325,633 |
| From the last fault until all is resolved: p50, p99, maximum | 1.2 s, 8.4 s, 14.6 s |

Registry changes were then added to the schedules. Of seeds 200,000 to 209,999 at 87d4ce4, one failed: the second stale answer above.
So a clean run of 10,000 had not been the end. The first guess at its cause, an old claim by a validator to be at the head, was wrong.
Two temporary log lines in a replay showed the real one.

5,600 new seeds passed at e17d46d. Of 10,150 more at 2845087, seed 1031215 made a validator vote twice
([validator-rejoin.md](validator-rejoin.md)). With the fix, 8c7f339, 10,560 seeds passed: 10,240 new ones, and 320 around that seed.

## Fuzzing

Nine targets assert soundness or canonical encoding. Only the workspace's crates are instrumented, through a compiler wrapper, which
works on stable Rust. 34 million inputs in 4 minutes on 8 cores reached 7,451 edges and found nothing in the product. The one crash
was a target that did not bind the header's height. That is a short run. Finality certificates, transport frames, history files and
JSON-RPC parameters have no target.

## Not covered

A Byzantine validator here corrupts messages and attests falsely, but does not sign two valid proposals. Load is about
20 tx/s, so no queue fills and signer hints never reach their minimum batch.
