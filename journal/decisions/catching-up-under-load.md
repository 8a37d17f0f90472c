# Catching up without delaying the healthy nodes

## Problem

`failover.toml` failed required checks in both runs of release 0.1.0 ([baseline.md](baseline.md)). To see why, every
node's CPU and metrics were sampled once a second during shortened copies of it: 30,000 tx/s, one 32-vCPU virtual machine.
Unless a table says otherwise, each figure is one run.

Being down cost almost nothing: p99 was 580 ms while a zone was dead. When the zone returned, its verifier and operator took
up to 12 cores for 18 s. On the healthy nodes the execution stage went from 2 to 27 ms, admission from 1 to 10, and the worst
second's p99 to 1,162 ms. The guest kernel packs threads, and leaves 6 or 7 vCPUs idle even then, so the real headroom was
about 5 cores. That run had no refusal. The release's collapse to 9 s and more was on another machine and was not
reproduced; it is most likely the same shortage, amplified by nonce gaps ([admission-and-overload.md](admission-and-overload.md)).

## Who gets the CPU

Replay first became work in spans of up to 64 blocks or 512 KiB: one request, one job for the senders, one for execution.
With a job per block, the sequential execution of a chain would queue behind every other chain's signatures, once per block.
Spans were not measured at normal priority, so they have no figure of their own.

A zone is killed at 4 s and restarted at 14 s:

| Loading, senders | Execution | Worst second's p99 after the restart | Operator ready | Verifier ready |
|---|---|---|---|---|
| Release: normal priority | normal | 1,162 ms | 17 s | 18.6 s |
| nice 19 | nice 19 | 1,079 ms | 13 s | 12 s |
| `SCHED_IDLE` | `SCHED_IDLE` | 691 ms | 23 s | over 20 s |
| **`SCHED_IDLE`** | **normal** | 703 ms | 10 s | 17.1 s |

The last row also has 10% less steady CPU from other changes, and the second had about 2 fewer idle cores before the fault.
Rollup nodes already run at nice 10, so 19 is only a
factor of 7 below them, and it left the start-up burst as harmful as before. With everything idle, the busiest chain's one
executing thread gained on the head at only 1.6 times real time. Execution is about a third of the work and cannot run
ahead of its senders, so it needs no low priority of its own.

An idle thread can starve. So a recovery takes normal priority when the chain's commitments have stopped for 1 s (the node is
needed), after 20 s, and on a chain of under 128 blocks (a new network). A job that has started keeps its priority.

## Replay or snapshot

The old rule replayed for 1.5 s, and took a snapshot if that was behind schedule. Both directions were wrong.

- **An empty disk** replayed 16 chains at once, only to discard the result. A snapshot holds only what the history wrote, so it
  always wins when most of a long history is missing. The busiest rollup's snapshot was loaded 6.0 s after the start
  with 36 s of history, and 2.3 and 4.1 s after it with 84 s. The trie also became twice as fast in between.
- **A 10 s outage** looked slow because the chain shared the threads with 39 others that were loading. The verifier took
  four needless snapshots. While it wrote them, the validators' syncs went from 2 to 7 ms and consensus from 11 to 34 ms. A gap of under 750 blocks
  now gets 15 s before its speed is judged, and the backfill pauses while any chain recovers. Together these took
  `recovered` from 819 to 670 ms (different seeds).

A missing batch used to block a replay for 30 s. Storage nodes answer at once that they lack it, so the node now tries a snapshot
after 1 s. A snapshot whose omitted outbox entries cannot be proved consumed is still taken only after 30 s, because
unreachable storage nodes look the same.

## The second in which a zone dies

It had a p99 of 1,479, 1,539 and 1,694 ms. Three delays add up: two proposer timeouts of the dead validator (300 ms),
the change of sequencer, which counts base blocks (250 ms), and the backup relayer's takeover.

**The takeover.** Slowest payment in simulation, in ms, with the kill at four phases of the proposer rotation:

| Relayer | | | | |
|---|---|---|---|---|
| Before | 1,334 | 1,456 | 1,383 | 1,383 |
| A: delays across a change of leader do not lengthen the timeout | 1,384 | 1,456 | 1,333 | 1,333 |
| B: a deadline counts from the oldest entries' commitment | 1,484 | 1,456 | 1,433 | 1,533 |
| **A and B** | 1,284 | 1,256 | 1,283 | 1,283 |

Neither gains alone: B measures delays truthfully, and so inflates the timeout unless A excludes them. My first guess,
that the doubled timeout during a change of leader was the cause, was wrong; removing it changed no figure. The dead
relayer's last uploads are ordered by the new leader, which meets the old deadline and starts a fresh one. On real
processes that second now has a p99 of 1,250 to 1,370 ms.

**Acknowledged transactions died with their node.** One run had a p99 of 2,536 ms in that second. The operator had answered at
admission, and died together with the batcher. The lost nonces waited for the client's 2 s retry, and so did every later
nonce of their senders. Cutting batches every 50 ms instead of 20 had widened that window.

| Option | Verdict |
|---|---|
| A standby copy on a second batcher | Doubles the submission traffic, and misses what the operator has not sent yet |
| Answer once the batcher has accepted | Misses the case in which both die |
| Answer every call once it is executed speculatively | Limits a script that awaits each call to 20 transactions a second |
| **The same for JSON-RPC batches only** | Built. The closed connection then makes the client resend at once |

The wait ends after 250 ms. At most 48 batches of a chain wait, because a WebSocket runs 64 calls at a time. In two full
runs, 0 and 42 of 4.8 million operations needed a retry; the 42 were probably batches past that limit.

**The validator's two timeouts stay.** The library skips a silent proposer only after the certification timeout. Halving that
would save one gap of 150 ms, but the log would then never finalize while its rounds take 250 to 500 ms.

## A false accusation

A full run logged "validator sent an invalid base update" for a correct validator. If one source of a feed had queued an
uncertified block and the other passed it, the next block was dropped as old, and the one after that did not link to the
queue. The feed replaced the source, so nothing was lost. Passed blocks now leave the queue.

## Result

`failover.toml` unchanged, without the audit. The release's figures are those of [baseline.md](baseline.md), so this is not
an alternating comparison, and it includes the changes to the trie, the batches and admission.

| Check | Limit | Release, two runs | Seed 104, before the rule for short gaps | Seed 7311 |
|---|---|---|---|---|
| Verifier catch-up | 30 s | 19.9, 36.8 | 13.4 | 11.4 |
| Validator catch-up | 25 s | 15 to 20 | 9.8 | 10.2 |
| Zone-loss p99 | 3,000 ms | 1,525, 9,300 | 1,108 | 1,063 |
| `recovered` | 1,000 ms | 1,834, 14,700 | 819 | 670 |
| Failover p99 | 1,500 ms | 770 to 785 | 714 | 721 |
| Longest stall | 500 ms | 254 to 307 | 249 | 403 |
| p99 of the whole run | | 17,100 in the second | 791 | 734 |

The stall of 403 ms is probably a proposer timeout that fell into the finality wait of the leaderless blocks.

## What it costs, and what was not built

The restarted zone needs 22 to 24 s (27 before), and during that time its rollups have no spare verifier.

- **Loading the genesis** still takes about 30 core-seconds for 24 million keys, against an estimated floor of 5. In a profile
  a third of it is the kernel providing fresh pages, and a tenth is sorting. It is most of a wiped verifier's 11 s.
- **Senders from a peer** would remove more than half of a replay's work. But a block hash does not cover senders, so a liar could
  swap those of two transactions with equal effects, and the node would serve wrong receipts.
- **Hashing only a span's last commitment** would let a node serve state roots that it never checked.
- **Opening the key-value store** appears to take a restarted operator about 3 s, on one thread.
