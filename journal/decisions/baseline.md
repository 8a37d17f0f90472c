# The baseline, and the workloads since

The tag `baseline` is commit `6ab803f`, the first that carried a payment through every role. All figures here are from an
otherwise idle 32-vCPU virtual machine. Runs on the development machine, which was compiling, were useless for speed.

## Baseline figures

| `lanvale.toml` | Length | Finalized tx/s | Cross-rollup p50 | p99 | Cores | GiB |
|---|---|---|---|---|---|---|
| Unchanged | 60 s | 29,974 | 544 ms | 632 ms | 23.2 | 20.5 |
| 45,000 tx/s | 24 s | 44,926 | 639 ms | 873 ms | 26.0 | 20.8 |
| 60,000 tx/s | 18 s | 49,015 | 1,597 ms | infinite | 27.3 | 21.9 |

It sustains 45,000 tx/s. At the reference load it passed every required check. Verifiers used 13.2 cores, operators 6.7,
validators 2.3, sequencers 0.8 and relayers 0.1; the audit took 46 s.

The expectation was that sender recovery would be nearly all of the CPU, 5 to 10 cores. But half as much load again cost
only 2.8 more cores, which is 190 µs per transaction and matches four recoveries. The other 17 cores did not grow with the
rate: they were work per block and thread wake-ups (`rollup-node-cpu.md`).

## Later commits

| Commit | Run | Result | Baseline, same run |
|---|---|---|---|
| `2a90e23` | `launch.toml`, 0.6 length | p99 624 ms, old proofs 12.7 ms, 19.4 cores, audit 64 s | 822 ms, 32.6 ms, 24.1 cores, 82 s |
| `2a90e23` | `idle-rollups.toml`, 9 s | 17.1 cores | 22.5 cores |
| `2a90e23` | 60,000 tx/s | 43,860 tx/s: worse | 49,015 tx/s |
| `aa5322d` | 60,000 tx/s, 12 s | 59,727 tx/s, p99 1,076 ms | |
| `aa5322d` | The other shapes | `figures-one-machine.md` | |
| `46e3bc0` | The four reference workloads with their own seeds; the stage, role and alternating tables of `figures-one-machine.md` | `lanvale` p99 589 ms, `reorg` 31.9 s, `launch` 1,129 ms; `failover` below | |
| `e17d46d` | `lanvale.toml`, seeds 9101, 9104, 9105 | p99 585, 623, 583 ms; 17.6, 18.8, 17.3 cores; audit 25 to 27 s | |
| `e17d46d` | `reorg.toml`, seed 9102; `launch.toml`, seed 9103 | p99 32.0 s; p99 665 ms. Both pass | |

The loss at `2a90e23` left 8 cores idle while admission took 83 ms and refused nothing. It was gone after `70bde50`
admitted each chain's transactions in independent jobs.

`reorg.toml` first failed with a p99 of 64 s at only 3% of its rate. After a reorg, inputs whose commitments had been dropped
looked overdue, so nodes refused 0.5% of the transactions as overload. That workload's client retries after 45 s, and a busy
sender's later nonces wait too. With lag measured from the last reorg, the full workload has a p99 of 31.9 s.

## `failover.toml`

| Commit | Length | Verifier catch-up | Worst p99 of the sampled seconds | Refusals | Verdict |
|---|---|---|---|---|---|
| `6ab803f` | 0.6 | 51 s | 2.6 s | 0 | fails catch-up, and `recovered` (1,156 ms) |
| `7a06c4d` | 0.6 | 48 s | 1.4 s | 0 | fails catch-up |
| `46e3bc0` | full | 36 s | infinite | 1,620,172 | fails `served`, `zone-loss-p99`, catch-up and `recovered` |

Safety held. At `46e3bc0` the p99 stayed near 1 s or below through every lie, the sequencer faults and the start of both outages. It rose two seconds after the
wiped verifier restarted, and again for operations in flight when the lost zone restarted. So catching up, not being down,
harms the healthy nodes. Between these commits catch-up changed from plain replay to a snapshot and a backfill, which is the
first suspect; the runs also differ in length, and the cause is not confirmed.

The host also made that run's vCPUs wait for 104 s in all, and those of the `launch.toml` run for 107 s, against 18 s for
the two workloads that met their latency goals. That may be part of why `launch.toml` had a p99 of 1,129 ms there and 624 ms
at `2a90e23`. At `e17d46d`, with 45 s of waiting, it was 665 ms.

What turns a short CPU shortage into 30 s is clearer. A `lanvale.toml` run with no faults, during which other programs took
10 cores on average, showed the same pattern. Once execution lagged by 600 ms, nodes refused transactions, and accepted the
same senders' later nonces whenever the lag dipped. Twelve seconds after the load ended, 131,993 operations were unresolved
and the network finalized nothing for 4 s: all of them waited for the client's fourth retry, 30 s after the first send.

Two changes followed together, so neither has its own figure: a lag limit of 2.5 s, and reusing the genesis state for the
snapshot instead of building it a second time. In the next full run the wiped verifier was back in 19.9 s, every operation
was served, and the zone-loss p99 was 1,525 ms. `recovered` still failed at 1,834 ms, with other programs taking 2 cores on
average: the restarted zone needs 27 s to catch up, and competes for the machine during that check's window. Still untried
are admitting a transaction that fills a nonce gap under lag, and a lower priority while catching up.

That run was the lucky one. At `cdb80e8`, with seed 5104 and nothing else on the machine, the verifier needed 36.8 s, the zone-loss
p99 was 9.3 s and `recovered` 14.7 s, though every operation was served. The commits between add a sync before each vote and
a refusal for very old uncommitted input. We did not separate their effect from that of the seed and the host.
`lanvale.toml` at that commit, on the same machine, had a p99 of 829 ms against 583 to 623 at `e17d46d` on another one. The sync was not the cause: switched
on and off over three seeds, it did not move the p99. The 829 ms remain unexplained.

## The figures of 0.2.0

That release's `figures-one-machine.md` was from these runs. `a89b6fe` differs from `10919ed` by four lines that run only when a node gains a rollup.

| Commit | Machine | Runs and seeds |
|---|---|---|
| `a89b6fe` | A fresh one for each series | `lanvale` 101, 9201, 9202, alternating with the baseline (the stage and role tables are from 9202); `reorg` with its own seed; `failover` 104, 9204; 90,000 tx/s; the first three overload rows |
| `10919ed` | The development machine | `launch` with its own seed and 9203; `reorg` 9202; the other shapes; the last overload row and the floods |
| The code of `a89b6fe` | The development machine | 66,000 and 75,000 tx/s; the plot (seed 9223) |

`failover.toml` passes since [catching-up-under-load.md](catching-up-under-load.md), together with the CPU that
[rollup-node-cpu.md](rollup-node-cpu.md) and [sender-recovery.md](sender-recovery.md) freed.

Short runs overstate the highest rate. 90,000 tx/s held for 25 s at a p99 of 917 ms. Over 60 s, the p99 was 1.3 to 1.9 s for the first
34 s, then passed the clients' 2 s retry interval and kept growing. At 75,000 tx/s, 8 s gave 795 ms and 60 s gave 1,156 ms. In one series the host
made the vCPUs wait for 194 s in all, and 81,000 and 75,000 tx/s finalized only 66,200 and 69,400.

## Release 0.3.0 and later

`3c6b567` differs from `c2baeea` only in the error for a speculatively used nonce.

| Commit | Machine | Runs and seeds |
|---|---|---|
| `3c6b567` | The development machine | The four workloads with their own seeds and 8401 to 8404; query floods (8300); saturation and overload of the reference mix (8601 to 8603); a busy sender and a moving hot spot (8610) |
| `3c6b567` | A fresh one | The other shapes (8501, 8503). `mass-expiry` and the audited `overload` at half its rate passed too (8505) |
| `c2baeea` | A fresh one for each series | The baseline and the highest rates (8200 to 8202); the flooded rollup and the single rollup's overload (8100 to 8102) |

The series of the other shapes lost 3 to 7 cores to the host. Two shapes failed there, and passed on the development machine. Three
pairs of 90,000 and 144,000 tx/s finalized only 23,000 to 66,000, far less than the lost cores explain, and two runs left almost 5 million requests unanswered.
We did not run 0.2.0 under such contention, so idle-priority signature jobs may have made this worse.

90,000 tx/s held for 28 s at a p99 of 944 ms in one run of three. A wiped verifier needed 17 to 20 s, against 7 to 8 s for 0.2.0 on
another machine. A snapshot load now builds the genesis state again, but we did not separate that from the machine.

`61b796a` has since replaced the figures of the four workloads and of 78,000 tx/s. Their own seeds, 8901 and 8902 ran on a fresh machine; 8902 to 8904 and
8911 to 8914 on the development machine. The plot and the tables are from 8914. With one genesis instead of two, the wiped verifier needs 6 to 8 s again.

## Release 0.3.0 against the `baseline` tag

Three alternating runs of `lanvale.toml`, not audited, with a seed for each pair.

| Measure | `baseline` | Release 0.3.0 |
|---|---|---|
| p50 (ms) | 542, 535, 529 | 547, 546, 544 |
| p99 (ms) | 629, 688, 573 | 720, 577, 573 |
| Cores | 23.1, 22.2, 22.1 | 12.3, 12.1, 11.2 |
| Peak GiB | 20.7, 20.3, 20.4 | 18.7, 18.5, 18.6 |

The host was contended during the first two pairs.

## With rules version 2

`545645c` ran on the development machine, with IFMA: `lanvale` (seed 9201), `failover` (9203), `long-stall` (9204), `status-flood` (9205),
`many-tokens` (9206), `swaps` (9207), `reorg` (9208), `many-rollups` (9209) and `launch` (9210). `00a7038` ran `flood` (9122). All passed.
`rush-margin.md` and `wallet-requests.md` have the runs that did not. Release 0.4.0 had 577 and 574 ms for `lanvale`, 595 and 586 for `launch`,
and 645 over the sequencer faults. The host withheld 0.7 cores during `launch`, whose setup now takes 412 s, because its history is sent at the gas targets.

For the log's bytes, `lanvale` (9201, and 9211 at 5 tx/s) got 1,000 more rollups with a share of 0. For the assets, both runs had
`assets.zipf_exponent=6`, so that the added 5,000 stay idle.

At the reference load the added rollups seemed to cost 5% (627 against 597 kB/s), with 8% more rollup blocks. At 5 tx/s they cost nothing.
We guessed placement or a busy host, and both guesses were wrong: `multi_hop` draws its intermediate rollup uniformly, whatever its
traffic share. So about 4,000 calls in each run went through the added rollups, and each needs a block and a commitment there.
Moving that share to `cross_call` on both sides removes the difference. The runs alternated, in a build without link-time optimization.

| Mix (seeds) | Rollups | Log (kB/s) | Rollup blocks | Cross-rollup p99 (ms) | Peak GiB |
|---|---|---|---|---|---|
| With multi-hop calls, 60 s (9301 to 9303) | 40 | 595.2, 595.5, 597.1 | 59,614; 59,638; 59,413 | 573, 573, 574 | 13.9 |
| | 1,040 | 631.4, 672.0, 638.5 | 63,483; 71,527; 63,545 | 574, 804, 614 | 21.4 |
| Without, 30 s (9311 to 9313) | 40 | 596.3, 591.9, 590.9 | 29,426; 29,473; 30,114 | 597, 572, 570 | 13.2 |
| | 1,040 | 588.5, 589.0, 587.7 | 29,282; 29,998; 30,150 | 574, 570, 570 | 20.3 |

In the run with 804 ms, every role used more CPU (14.4 cores against 11.6). We did not establish why.

## The token workloads and a long history, with fees

These ran once each on the development machine, with IFMA and no other work. The required p99 of `many-tokens` is 750 ms, over the last 20 s.

| Workload (seeds 9321 to 9323) | p99 of the last 20 s (ms) | Cores |
|---|---|---|
| `many-tokens` | **2,365, failed**; 724; 614 | 17.5, 14.8, 14.9 |
| `more-tokens` | 608; **1,725, failed**; 697 | 14.9, 17.6, 15.2 |

We suspected fees, because `many-tokens` had needed 13.2 cores before them. Alternating runs on a separate 32-core machine without IFMA
(seeds 9331 to 9333) all passed, at equal CPU. The newer commit also has the AVX2 kernel, which may hide a cost of fees.

| Commit | p99 of the last 20 s (ms) | Cores | Wait of the vCPUs for their host (s) |
|---|---|---|---|
| `56ce594`, before fees | 613, 589, 601 | 16.1, 16.2, 15.6 | 3, 21, 2 |
| `1aec981` | 620, 609, 682 | 15.9, 15.5, 15.8 | 6, 3, 30 |

Both failed runs used about 18% more CPU for the same load. That fits a contended host, but its steal time was not recorded for each run,
so the cause is not established. The next steps are to record it, and to profile the cost of a small block.

`launch` with `history.message_count=30000000` and longer timeouts for its setup and audit (seed 9324) passed every required check. The setup took
1,010 s, and the audit 164 s. The launch's p99 was 692 ms, and that of old proofs 117 ms, against a goal of 10.
