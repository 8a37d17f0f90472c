# Why refusals outlasted an overload

## Problem

In [the hour](one-hour.md#faults), the busiest operator refused 43,000 to 67,000 submissions a second as `client_backlog` for minutes after a surge, on 3.6 of its 6 cores.

One machine reproduces it. The workload is `hour.toml` with 4 million wallets, 25,000 tx/s, and 100,000 from second 6 to 21. On `afae30b1`, from 20 to 28 s after that surge,
12,000 to 19,000 of the 25,000 were finalized in the sampled seconds, and the nodes used 8 of 16 cores. The operator had refused 2.7 million submissions.

## Three loops

The first two were found by reading, and the third in the counters once those were gone.

| Loop | Change |
|---|---|
| A refusal opens a nonce gap, and gapped transactions count as their client's waste. A wasteful client got about 700 checks a second, so the retries that would close its gaps were refused. One late commitment in 2 s kept that rule on | The rule also needs a node without an idle core |
| After any unchecked refusal, a late chain ran one admission job instead of 12. Its queue then passed 500 ms, which caused the next refusal | The same condition |
| For 5 s after a refusal, any transaction that waited for a nonce of that number was checked, withdrawn and refused as `predecessor_refused`. One run discarded 1.7 million checks, which held the machine at 87 to 90%, where the first loop starts again. Each withdrawal also opened a gap | A refusal for a client's backlog records no nonce, so its successors stay pooled |

The withdrawal exists so that no admitted transaction waits for a retry that may never come. It stays for a full pool and a full admission queue, for which it is documented.
The price is that a client with a backlog that never retries leaves more admitted transactions behind gaps, until they expire.

## What "no idle core" means

| Signal | Verdict |
|---|---|
| A timer's lateness, as in [the prototype](offloading.md) | Rejected. It fired on healthy operators of a busy machine, and the hour's operator lost 0.9 cores to its hypervisor |
| Checks at the lowest priority, so that the kernel decides | Not built. They take the pool's lock, and their clients time out |
| **The allowed cores were over 90% busy in the last 500 ms, or the process used 90% of its quota** | Chosen. These 16 cores were 2 to 5% idle in the surge, and 25 to 39% before it. A short burst does not count, and one mostly idle interval of 100 ms ends it |

It misses a quota below one core, or one that several processes share. Such a node refuses only once its checks wait for 500 ms. Low-priority work counts as busy.
A simulated node always counts as contended, so that simulations keep covering these rules.

## Results

Each row is one unaudited run on 16 vCPUs with IFMA, without LTO, with the files in memory. Compilers saturated the machine's other 16, and equal runs differed by up to a half in their rate.
"Served" is counted at the end of the run, 45 s after the surge. The rate is that of seconds 6 to 30.

| Variant | Seed | Served | Finalized tx/s | Unanswered | Other rollups' p99 (ms) |
|---|---|---|---|---|---|
| `afae30b1` | 7 | 77% | 46,500 | 203,247 | 4,179 |
| The first two loops removed, with [the scheduling changes](contended-scheduling.md): `740ea1ca` | 5302 | 81% | 33,000 | 0 | 13,032 |
| That, and an operator never refuses for waste | 5302 | 86% | 36,900 | 0 | 13,620 |
| **All three removed,** as in `16f70aa8` | 5302 | **100%** | 42,100 | 0 | 7,043 |
| | 7 | **100%** | 43,400 | 0 | 4,736 |
| That, and an operator never refuses for waste | 5302 | 88% | 52,400 | 0 | 4,982 |

With all three removed, each second's p99 was back under 1 s from 38 and 40 s after the surge. Clients' backoff sets much of that time: their fourth retry comes after 30 s.

In runs that ended 12 s earlier, `afae30b1` served 66 and 71%, and `740ea1ca` 72 and 78%. So the idle-core condition alone gains little on one shared machine, where wasted checks fill the idle cores.

**The other rollups were no better off in this surge, and probably worse.** Three runs of `afae30b1` gave them 3,334 to 4,946 ms, and five later ones 3,603 to 17,076. The later nodes admit more, and their verifiers, which host every rollup, fall further behind.
[Earlier throttling](contended-scheduling.md) removes that, at a cost elsewhere.

`refused-overload.toml --rate-scale 0.75 --time-scale 0.5`, on ten of those vCPUs, ending 2 s after the load. The scale assumes a capacity of 33,750 tx/s, which is too high: two runs of 45 s at 33,750 and 28,000 had p99s of 2,373 and 3,544 ms, each from a few slow seconds.

| Variant | Finalized tx/s | Unanswered | p99 (ms): other rollups; inbound; new senders |
|---|---|---|---|
| The first two loops removed, with inline iterators and early throttling | 23,800 | 2.5 million | 1,939; 1,956; unfinished |
| That, and an operator never refuses for waste | 17,900 | 3.8 million | 2,095; 2,342; 2,713 |
| All three removed, with early throttling | 26,800 | 4,264 | 1,867; 2,206; 1,716 |
| **All three removed** | 31,800 | 1,202 | 4,787; 5,042; 1,128 |
| The same at a scale of 0.7, with another seed and a full drain | 17,800 | 282,660 | 2,650; 2,991; 1,644 |

So the withdrawals, each of which first holds its batch for 250 ms, probably caused most of the timeouts that [two](overload-by-client.md) [entries](flood-admission.md) had blamed on priorities. No gain in the rate is shown.
In the last run the ten cores were 0 to 1% idle, and the nodes refused 9.2 million submissions. It served every operation, the slowest after 127 s, which is the clients' sixth retry.

### The hour, again

With `16f70aa8` on separate machines, the backlog was gone 85 s after the surge, against 170 s. The busiest operator refused only 6,000 submissions as `client_backlog`, with 0.9 to 1.5 of its 6 cores idle.
But its rollup's rate fell from 28,000 to 14,000 tx/s for 25 s, and the slowest operation took 92 s. Its verifiers get the clients' retries. They had 0.1 to 0.4 of 4 cores idle, pooled 500,000 transactions,
and refused up to 44,000 a second as `admission_queue_full` and 25,000 as `predecessor_refused`. So the third loop remains behind a full admission queue, and checks of retries still take the verifiers' time from execution.

## Wrong guesses

- That the idle-core condition was the whole cure. Its first run served 96%, but that build also throttled early, and its repeat served 86%.
- That an operator which never refuses for waste ends the loop by construction. It refused nothing, but 772,000 requests were repeated on another endpoint, and the verifiers refused those.
- That 31,800 tx/s in `refused-overload.toml` was a gain. The next run gave 17,800.
- That `predecessor_refused` was harmless because it ends 5 s after the last refusal. It causes the next one.

## Open

The withdrawals behind a full admission queue are a documented promise, so they were left. Ending them for an address with over 1,024 waiting transactions is the next experiment.

A node without an idle core still refuses the retry for which thousands of its gapped transactions wait, because it does not know the sender before the check. A test that is expected to fail shows that, as KNOWN-14.
