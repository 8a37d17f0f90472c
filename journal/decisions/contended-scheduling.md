# Two of the prototype's four scheduling changes

## Problem

In [one pair of runs](flood-admission.md#at-the-measured-capacity), the prototype gave clients that opt in 98% of the capacity instead of 85%, and no unanswered request. It had four scheduling changes beside its offloading, none measured alone.

## Experiments

One build had a switch for each. All use [the measure of idle cores](refusals-with-idle-cores.md), in place of the prototype's late timer. Each figure is one unaudited run with IFMA and without LTO, while compilers saturated the machine's other cores.

`sustained-overload.toml --rate-scale 0.75 --time-scale 0.5` on ten vCPUs, ending 2 s after the load:

| Variant | Finalized tx/s | Unanswered | p99 (ms): other rollups; inbound; new senders |
|---|---|---|---|
| `afae30b1` | 29,700 | 158 | 1,925; 1,950; 2,734 |
| The same again | 25,700 | 8,354 | 3,690; 3,236; 2,817 |
| All four changes | 24,400 | 0 | 1,390; 1,595; 1,024 |
| Without early throttling | 24,800 | 0 | 1,443; 1,572; 1,445 |
| Without inline iterators | 27,900 | 0 | 1,485; 1,552; 1,190 |
| **Adopted:** `740ea1ca` | 25,500 | 0 | 1,385; 1,452; 1,140 |

Early throttling starts at a backlog of 250 ms instead of 2 s, whenever no core is idle. On 16 vCPUs, with the refusals of `16f70aa8`:

| Workload | Finalized tx/s, without; with | Other rollups' p99 (ms), without; with |
|---|---|---|
| The surge, seed 5302 | 42,100; 51,700 | 7,043; 2,668 |
| The surge, seed 7 | 43,400; 56,800 | 4,736; 3,361 |
| `refused-overload.toml` | 31,800; 26,800 | 4,787; 1,867 |
| `rush.toml --rate-scale 0.6` | All served | **1,170; 3,084** |

## Decision

| Change | Verdict |
|---|---|
| Demotion after 250 ms of CPU time, instead of elapsed time | Adopted |
| An executor for large WebSocket messages | Adopted. These two gave the lower latencies and ended the timeouts, together with the idle-core condition. They were not measured apart |
| Parallel iterators on the job's own thread | Not adopted: no gain, and up to twice the job threads. Commit `1f6e4daa`, on the branch `prototype-inline-iterators` |
| Early throttling | Only while the node refuses transactions unchecked. Otherwise it turns a burst that the machine can absorb into a backlog of over 2 s, which starts clients' retries. Commit `d5345a75`, on the branch `prototype-early-throttling`, has the wider rule, for pools of over 16,384 transactions |

**The prototype's gain in the rate did not reproduce.** It lies within the spread of the two controls. Its gain in latency did.

The wider rule is better in a long overload and worse in a burst. The next experiment is to apply it once a commitment is over a second late, which the burst should not reach.
