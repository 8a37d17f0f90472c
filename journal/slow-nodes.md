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
| Leading sequencer | The other sequencers, in `slow_leader.rs` | In 5 of 16 samples its slot missed a block, and it answered 50 ms later than a quorum of validators | Votes to end the epoch |
| Batcher of deliveries | The relayer | It answers probes 40 ms later than another batcher | Uses the next batcher |
| Source of proofs | The relayer | Another node won three hedged fetches in a row | Follows that node's outbox records |
| Relayer | Its backup, in `lateness.rs` | Six deliveries in a row were 75 ms late | Relays too for five finality waits, and goes on only if that gained 75 ms |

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
