# From 6 to 24 machines

The method and the current figures are in [figures-many-machines.md](figures-many-machines.md). Each run here was made once, on machines whose
CPU steal varied from 0 to 54%. Several changes landed between runs, so only the priority change has its own measured gain.
Ramps are read from one client's 2-second windows.

## The 24-machine series

| Commit | Load | Result | What it showed |
|---|---|---|---|
| `176aab7`, just before the baseline | ramp, 40,000 to 240,000 | p99 1.0 to 1.2 s at 40,000; backlog from about 170,000 | 230 µs of CPU for each execution. Relayers submitted 32,700 entries/s for 6,500 real ones: their timeouts fired on delay, which added load |
| `5fc40a1` | ramp, 100,000 to 260,000 | p99 mostly under 1 s up to about 185,000 | With signer hints and adaptive relayer timeouts, duplicate deliveries fell from 17,500/s to 15/s. Busiest machines 7.8 cores, idlest 5.8 |
| `7035b08` | ramp, 160,000 to 300,000 | the same up to about 200,000 | Operators and verifiers balanced by host instead of by role. Four noisy machines were swapped at the same time, and the spread of CPU stayed 5.7 to 7.6, so the gain of the placement is not shown |
| `87206fc` | 200,000 for 60 s | collapse, 25,000 refusals/s, with cores idle | The admission barrier of [admission-and-overload.md](admission-and-overload.md) |
| `d545da2` | 200,000 for 60 s | p99 mostly 820 to 900 ms for 40 s, then a backlog | Two verifiers fell behind for good |
| `d85f8f8` | 180,000 for 60 s | no backlog; windows of 720 to 830 ms, and several of 2 to 7 s | Ramps flatter the system: a rate that holds for 4 s does not hold for 60 |
| `3f984a7` | 150,000 for 60 s | p99 1,117 ms | |

## The limit

At 150,000 tx/s, operators use 184 µs and each verifier 106 µs per transaction, 0.5 ms in all. The goal of 300,000 needs 150
cores for that alone, and 20 machines have about 135 left after their network, batchers and storage. It cannot be met
without cheaper execution. Signatures are the largest part; [sender-recovery.md](sender-recovery.md) has the faster, off-by-default path. We
did not run that at scale, nor the million-transaction goal, which was conditional on this one.

The next limit is attestations. With 40 busy rollups each validator receives 3 MB/s of them after compression (6 to 7 before).
That follows the number of busy rollups, so 400 would need about 30 MB/s.

## Validators beside busy verifiers

On 6 and 12 machines the log fell behind its 50 ms schedule under load: four blocks took 216 to 246 ms. Operators and
verifiers now lower their own priority. Four networks of 6 machines each ran both settings at 50,000 tx/s for 20 s, two
in each order:

| Network | Nice 0: p50, p99 (ms) | Nice 10: p50, p99 (ms) |
|---|---|---|
| 1 | 765, 1,001 | 707, 975 |
| 2 | 683, 1,999 | 671, 1,300 |
| 3 | 698, 1,658 | 619, 840 |
| 4 | 759, 1,041 | 683, 916 |

Afterwards four blocks took 200 to 201 ms at both sizes.

## Wrong guesses

- We expected longer batch and slot intervals to cut the per-block cost. On two networks of 12 machines at 70,000 tx/s, 25 ms
  instead of 10 gave 45.8 against 47.3 cores on rollup nodes, which is noise. It did cut traffic from 297 to 236 MB/s. The
  latencies were not comparable, because one network had a validator on a machine with 46% steal.
- We expected the tail to be queueing. It is mostly the client's retry: p99s cluster at 2.7 to 2.8 s, one 2 s retry interval
  above the normal latency. A pause of over 600 ms made a node refuse transactions. That threshold is now 2.5 s, but the runs
  on many machines were not repeated with it.

## Regions

An earlier run (`57fc10a`, 80,000 tx/s, same round trips and 200 ms blocks) had window p99s of about 2,710 ms, 1.36 times the floor. When
a region froze, they rose to 5.9 s and were back at 2.7 s within 10 s. At 150,000 the ratio is 1.6, above the goal of 1.5.
The stages add up as expected: a certificate takes 97 ms, about one round trip, and inclusion 192 ms. We tried no other block time.

## A dead validator slowed the audit

After the first machine-loss run, the audit was at a fifth of one core when we looked, and we abandoned it. Each request for
blocks tried the validators in random order, so one in four began with a 3 s timeout. Validators that have been failing now come last.

## The pauses were the load generator's

A probe on every machine timed a real-time thread on each core, an fsync, and UDP packets from two peers. During a 1.9 s
spike at 80,000 tx/s on 12 machines it saw nothing, and no node's stage timings showed more than the burst that followed. The
report did: `max_dispatch_lag_ms` was 768. Each client sized its message tables for its own operations, but sees the messages
of all clients, so the tables were rehashed under load, at doubling intervals. That also fits the 5.8 s pause of both
clients in [retention.md](retention.md). With B-trees, the longest lag at 300,000 tx/s is 29 to 56 ms.

We had suspected the hypervisor, huge-page compaction, and fsync after file deletions.

## From 150,000 to 300,000

| Commit | Change | Load | Result |
|---|---|---|---|
| after `50827cb` | No client pauses; one batch per base block; cheaper hint checks | ramp, 160,000 to 260,000 | p99 under 1 s up to about 240,000. Four machines held only validators and leaders, at 1.9 to 2.7 cores |
| the same | Rollups on those four too, at `capacity` 0.55 | the same ramp | p99 under 900 ms to the end |
| before `d152717` | Faster trie and allocation | 300,000 | p99 839 ms, but 1.3 to 1.6 s in the first seconds: the busiest operator shared its machine with verifiers |
| `10919ed` | An operator weighs 2.2 verifiers, as measured, not 1.7 | 300,000 | 841, 786 and 806 ms |

The limit above no longer holds: a transaction now costs 137 µs on its operator and 60 µs on each verifier.

Rollup nodes' cores and p50 on 12 machines at 80,000 tx/s (`22c56b5`, one run each): 41.6 and 633 ms by default; 40.0 and
615 ms if the allocator never returns memory; 40.3 and 610 ms with 4 compute threads and one I/O thread; 38.0 and 594 ms with
both.

Just above a size's limit, the p99 is 2.7 s, one client retry above normal. On 6 machines at 72,000 tx/s that lasted for the
first 38 s and then ended by itself.

Over three regions at 150,000 tx/s, 150 ms blocks gave window p99s of 2.6 to 3.1 s, and 200 ms blocks 2.7 to 2.8 s. The shorter
block gains nothing in milliseconds, and its ratio is about 1.8: relayers began to time out.

## A million transactions per second: the first attempt failed

100 machines and 14 clients, 400 rollups, 120 million wallets, 24 storage groups, 72 sequencers and 50 ms blocks (shortly before `d152717`).
The rate rose from 300,000 to 1,000,000 tx/s in 15 s.

1. At 300,000 the machines were half idle, but a validator needed 62 ms to build a block and 44 ms to verify one. Blocks came
   every 417 ms. With 40 busy rollups at the same rate these take 7 and 6 ms, so the cost follows busy rollups.
2. The leader's machine sent 117 MB/s, against 23 for the other two: it sends each whole slot to all sequencers.
3. Calls to batchers then timed out. Each timeout moves a node to another batcher and resubmits its whole pool, with no backoff.
   That reached 11 GB/s in all. Three validators shared machines with batchers, and the log stopped.

Followers also logged 152 headers of correct validators as not linked, while views were being skipped.
[final-review.md](final-review.md#the-base-feed) has the cause.
Longer blocks, slots split by batcher, and a backoff were the things to try.

## A million transactions per second

114 machines are expensive, so two rehearsals on 16 separated the costs that the first attempt had mixed. Both used `ca4328a`, 400
rollups, 200 ms blocks with one batch each, and four machines for the validators and the leading sequencers alone.

| Rehearsal | Load | Result |
|---|---|---|
| The full number of processes: 96 operators, 96 verifiers, and 32 each of batchers, storage nodes and relayers | 80,000 tx/s | Blocks on schedule. Building one took 39 ms and verifying it 35 ms, which 50 ms blocks cannot hold |
| Half the full rate of messages, most of them alone in their proof | 48,000 tx/s, none local | Blocks every 211 ms. A relayer took 0.4 cores, and a message about 1.7 kB of storage on each node of its group |

So the block time was the first attempt's main error: the log's cost is per block and busy rollup, and hardly follows the transactions.

The second attempt (`51d5674`) rose from 400,000 to 1,000,000 tx/s in 6 s and held that for 30 s. All 35.4 million operations were
served without a retry, and the audit was clean. The p50 was 2,376 ms against a floor of 2,000. The p99 was 4,472 ms, and 3,229 ms at
the full rate. Building and verifying a block now took 17 and 10 ms, and the machines used 4.4 of their 8 cores.

The tail came from skipped views during the ramp. The three leading sequencers had also been given rollups to batch, so their
machines, which also had validators, sent about 100 MB/s each. Placement now spares the leaders of a large network.

The third run (`c2baeea`, another seed) is in [figures-many-machines.md](figures-many-machines.md#a-million-transactions-per-second). No view was skipped, and
the local p99 fell from 3,162 to 1,585 ms. The [log's changes](busy-rollups.md) and the placement landed together, so neither has a
gain of its own here. The leaders' machines sent 22 to 50 MB/s, against 89 to 118.

The cross-rollup p99 hardly moved: 4,246 ms. About 12 s after the load began, the 32 relayers went from 10 cores to 31, which is
all of their single threads. The relay stage went from 14 ms to over 400, and 17,676 takeovers followed. That is the interval of the
relayers' sample of all channel records, and the second run shows the same rise at the same time. Samples become rarer once a relayer
has seen many records, so it did not recur within the run, but a longer run would meet it again. A second I/O thread for relayers, or
a sample that is spread over its interval, are the things to try.

At `3c6b567`, 24 machines carried 300,000 tx/s with a p99 of 742 ms. Of 21 million operations, 1,171 were refused at first.
