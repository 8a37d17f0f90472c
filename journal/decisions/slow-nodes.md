# A slow node is left as a dead one is

## Problem

A dead process closes its connections, and every role reacts to that at once. A slow one answers just inside each timeout,
for ever. On 0.4.0 a payment took 0.55 s with any one node dead, 0.84 to 0.98 s with a validator stopped for 400 ms of every
450, and 3 s with 1.9 s of delay in front of the source's operator.

## Options

| Option | Verdict |
|---|---|
| Shorter timeouts | Not built. A delay just under the new timeout has the same effect, and distance or load then looks like a failure of every peer |
| Send everything twice | Used where it is cheap: base feeds, attestations, uploads to storage. For proofs and transactions it doubles the work that limits throughput |
| Compare a node with its peers, and leave it only if it alone is slow | Built |

## Mechanisms

| Slow node | Who decides | Evidence | Action |
|---|---|---|---|
| Any server of a read | The caller, in `network/src/hedging` | No answer after twice the best peer's latency, at least 50 ms | Asks the next peer too, and ranks the slow one last for 10 s |
| Validator | Each validator, in `log/src/slow_leaders.rs` | Two of its last four proposals were late, or one was and its votes are four views behind | Votes to nullify its views on entering them, for 20 s and then 80 s at a time |
| Leading sequencer | The other sequencers, in `slow_leader.rs` | A recent slot missed its block, and it answered 5 of 16 probes 35 ms later than a quorum of validators | Votes to end the epoch. While slots stay late, the next leader is spared for 10 s, then 20 s, and so on |
| Batcher of deliveries | The relayer | It answers probes 40 ms later than another batcher | Uses the next batcher |
| Source of proofs | The relayer | Another node won three hedged fetches in a row | Follows that node's outbox records |
| Relayer | Its backup, in `lateness.rs` | Three deliveries in a row were a block late, while the consumer's commitments were current | Relays too for five finality waits, and goes on only if that gained 30 ms |

The loop that hedges exists once in Rust. The client adds its own stopping rules and a memory that outlives the process
([endpoint-selection.md](endpoint-selection.md)). It replaced three loops in the nodes, with fixed delays of 100 and 150 ms.

A vote to nullify is what a timeout would cause, so skipping cannot affect safety. At most f validators are skipped, and none
while f others are impaired or the log is not advancing. A faulty validator can make its successor look late, and so have one
correct leader skipped; a majority of the remaining leaders is still correct.

## Wrong guesses

- Skipping passed every simulated case, and did nothing in four of seven runs on real processes: the median stayed at 1,019 ms
  with a delayed link. Real processes start at different times. The last one was suspended for its late start, and used up the
  one suspension that four validators allow. Now a validator that has never voted is not judged, and new evidence ends the oldest suspension.
- Eight slow probes in a row never happen to a leader that is stopped for 120 ms of every 150, so it kept its epoch at a p99 of
  831 ms. The rule now counts a share of the samples.
- Probing only just after a late slot missed that leader too: by then it was about to run again. Probes now go on for 16 samples.
- With sequencers far from each other, every leader looks slow, hence the backoff. Counting it only after a sequencer's own vote
  still allowed three changes in 25 s, because the replaced leader had not voted.
- A validator that is 60 ms late loses no block, since its successor catches up, so the first rule tolerated it. But the two blocks
  then come together and a slot misses one: the median was 623 to 659 ms. Late now means 25 ms plus the node's own round trip to a
  quorum, which allows for distance. The median is 542.
- Starting a backup relayer's trial at one block of delay made it submit again what slow commitments had delayed
  (`f26_slow_commitments_cause_no_repeated_submission`). Delays now count only while the consumer's commitments are current.
- The first hedged fetch accepted a proof only under the header that it had asked for. But a node whose finality has moved on answers
  under a later one, so a relayer with a 60 ms round trip stalled for 1.4 s. Any canonical header is accepted again.
- That relayer was behind because it fetched one block's entries per round trip. Its delay rose and fell, up to 755 ms in simulation,
  so its backup never saw six late deliveries in a row. A fetch now covers as many blocks as the last one took. Covering at most two
  gave 1,006 ms with a 140 ms round trip, against 724. The backup missed both. It needed six samples, and measured
  the time between advances of a queue. It now measures the age of the consumed entries.

## Measurements

Real processes, four rollups, 500 tx/s, a new network and seed for each cell, six or seven cells at once on a busy 32-core machine.
Each is one run of a 13 s fault: the cross-rollup p99 in ms over the whole fault / from 5 s into it. "Stopped a/b" is a ms of every b.
The first draft had none of the corrections above, and rollup nodes did not yet leave a slow batcher.

| Node | Fault | First draft | With the corrections |
|---|---|---|---|
| Validator | Killed | 922 / 571 | 573 / 573 |
| | Paused | 751 / 571 | 652 / 573 |
| | Stopped 400/450 | 1,062 / 1,106 | 614 / 574 |
| | Stopped 80/100 | | 603 / 574 |
| | Link 15 ms | | 668 / 668 |
| | Link 30 ms | 750 / 759 | 582 / 576 |
| | Link 250 ms | 1,174 / 1,170 | 603 / 571 |
| | Sync 100 ms | 1,164 / 1,163 | 588 / 573 |
| Leading sequencer | Killed; paused | 572 / 571; 637 / 599 | |
| | Stopped 400/450 | 726 / 703 | 682 / 573 |
| | Stopped 120/150 | 831 / 831 | 703 / 623 |
| | Link 30 ms | 784 / 724 | 655 / 568 |
| | Link 70 ms | 989 / 989 | 722 / 568 |
| Other sequencer | Killed; paused | 572 / 568; 624 / 602 | 570 / 569 |
| | Stopped 400/450 | 716 / 650 | 718 / 568 |
| | Stopped 120/150 | 789 / 789 | 660 / 629 |
| | Link 30 ms | 731 / 729 | 608 / 567 |
| | Link 70 ms | 994 / 989 | 777 / 570 |
| Verifier | Worst of eight faults | 584 / 602 | |

Every rule needs evidence, so payments in flight during the first second still wait longer. A link of 15 ms is just under the
validators' threshold, and costs the most that is tolerated: 95 ms.

An operator is left by its clients, not by its peers. The CLI and both SDKs hand a transaction to two nodes and hedge their reads.
The runner's default client does neither: it stays on one endpoint until a request takes 1.5 s. Through it, a paused operator gave
2,059 / 599, one stopped 400/450 gave 1,221 / 1,210, and one with a 250 ms link 1,054 / 1,050. An operator that declared itself
unready would fix the last two, but it cannot tell its own slow link from distance, and all nodes of a rollup could do so at once.
