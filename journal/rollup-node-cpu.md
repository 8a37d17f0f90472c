# The fixed CPU cost of a rollup node

## Problem

The baseline used 23 cores at 30,000 tx/s and 26 at 45,000, so most of its CPU did not depend on the rate. In a profile
at 3,600 tx/s, the kernel under the compute threads (task switches, `sched_yield`) took 26% of an operator and 16% of a
verifier. Most blocks hold a few transactions, and each one made up to four rayon jobs. A rayon thread that runs out of
work yields and steals for a while before it sleeps, which costs more than such a job.

## Measurements

All 16 nodes of the reference topology ran on one 8-core virtual machine, with 200,000 wallets, variants in rotation.
The machine was about 75% busy, which hides part of the spinning that an idle one shows. Figures are cores, as the range
of three runs unless marked. Runs that failed to start on a port conflict were not repeated.

First series, 3,600 tx/s:

| Variant | Operators | Verifiers |
|---|---|---|
| One rayon job for each step (2 runs) | 1.48-1.57 | 2.18-2.32 |
| Short jobs of all chains in one queue, drained by one rayon job | 1.44-1.58 | 2.13-2.29 |
| Short jobs inline on the I/O threads | 1.50-1.52 | 2.11-2.15 |
| Execution and hashing of a small block in one job | 1.48-1.55 | 2.17-2.23 |
| Both the queue and the merged job | 1.45-1.53 | 2.07-2.20 |

The guess that fewer jobs would help was wrong: nothing here is outside the noise. The likely reason is that the cost is
paid each time a thread runs dry, and jobs arrive far enough apart that it does so after nearly every one. Admission,
the operator's most frequent job, was also left unchanged in this series.

Second series, 2,400 tx/s. Each row adds one change to the row above, except the last:

| Variant | Operators | Verifiers | Blocks executed |
|---|---|---|---|
| As before | 1.48-1.50 | 1.84-1.88 | 19,600-20,300 |
| Slots every 25 ms instead of 10 | 1.52-1.55 | 1.67-1.76 | 16,200-16,500 |
| Jobs start on threads that park at once; rayon runs only parallel iterators | 1.26-1.33 | 1.51-1.56 | 16,500-16,600 |
| Short jobs inline, admission at most every 3 ms | 1.25-1.28 | 1.49-1.51 | 16,400-16,700 |
| 25 ms slots with 2 rayon threads and 1 I/O thread | 1.24-1.37 | 1.36-1.53 | 16,400-16,500 |

## Decision

- **Parking threads**: 15% less on operators and 11% less on verifiers. They cost about 0.3 GiB over the 16 nodes, and
  the execution and attestation stages together took about 2 ms longer on this busy machine.
- **25 ms slots**: 7% less on verifiers. A busy rollup makes two blocks and attestations per base block instead of up to
  five, of which the base layer used only the last. The cross-rollup p99 did not change (656-693 ms, then 648-672).
- Inline jobs were dropped. They gain 3% and 5 ms, but would run contracts on the threads that serve sockets.
- Fewer threads gain as much as parking, but cap a process at two cores.

Each change was measured by itself only at low rates. Together with signer hints, they took the reference load from 23
to 17.3 cores on a quiet machine; the goal is 14.
At 15,000 tx/s on a busy 32-core machine, a profile after them shows
signatures at 37% of the rollup nodes' CPU, the state trie at 10% and the scheduler at 10%.
