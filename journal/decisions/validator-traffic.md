# What each of forty validators sends

## The question for separate machines

The simulator charges nothing for CPU, and one machine cannot run 40 validators with 50 ms blocks beside the reference load.
Do they keep that block time across three regions, healthy and with 13 dead, and what does each send and compute for a block?
The smallest cluster that answers it gives each validator two cores of its own: 59 servers and three clients, with 178 cores.

## Changes

- Every validator assembles the log's certificates from the votes anyway. It now sends one to three peers, and to the others only if no later one follows. Their signatures are verified as a batch.
- A follower keeps two feeds and tries a third, instead of f+1. It returns to f+1 after a gap.
- An attestation goes to the proposers of six terms, instead of to all. Four terms were too few with 13 dead: the simulated p99 rose from 1,621 to 1,861 ms. With six it is 1,620.
- Blocks travel compressed between regions.

In the simulator, at light load, a validator's consensus messages fell from 150 to 19 kB a block and its feeds from 63 to 10. The p50 / p99 fell from 1,042 / 1,254 to 879 / 988 ms.

## First results on separate machines

`forty-validators.toml` at 30,000 tx/s, on virtual machines with round trips of 80, 100 and 140 ms. The "dead" validators were paused. Each row is one run, in which attestations went to four terms.
The machines were chosen from a larger set, leaving out those whose hosts withheld the most CPU. The second run was not audited; the first one's audit was clean.

| Validators in the regions | p50 | p99 healthy, one dead, 13 dead (ms) | Cores withheld from a validator's two: mean, worst |
|---|---|---|---|
| 14, 13, 13 | 1,159 | 1,767, 1,821, 6,989 | 0.15, 1.19 |
| 17, 13, 10 | 1,076 | 1,405, 1,492, 3,738 | 0.14, 0.90 |
| Required | | 1,400, 1,600, 2,000 | |

**These runs missed the latency bounds**; [later ones](#second-results) met them. The bound of 200 kB for each block held only while blocks kept their pace.

| For each block | 14, 13, 13 | With 13 dead | 17, 13, 10 | With 13 dead |
|---|---|---|---|---|
| Interval (ms) | 55 | 124 | 52 | 88 |
| Sent by a validator: mean, worst (kB) | 109, 178 | 300, 434 | 95, 188 | 181, 246 |
| Of the mean: feeds, blocks, votes and certificates | 51, 29, 21 | 189, 46, 44 | 39, 27, 20 | 104, 37, 27 |
| On its interface, with all headers: mean, worst | 132, 225 | 317, 495 | 122, 239 | 200, 321 |
| Its CPU time (ms) | 25 | 41 | 23 | 31 |

- With 14, 13 and 13, the two nearest regions are exactly a quorum, so their slowest validator or the third region sets the pace. With 17, 13 and 10 they have three to spare. Both layouts halt without the first region, and survive the loss of either other.
- With 13 dead, every vote is needed. In both runs one live validator lost up to 75% of its CPU to its host for seconds at a time, and in the first its syncs took 7 to 25 ms. A voter makes about seven syncs in series for a view.
  In the second run's seconds without such a stall, the p99 was 1,650 to 1,930 ms. No run shows whether dedicated machines meet the bound.
- Gaps between blocks return followers to f+1 feeds, which is most of the added traffic with 13 dead.

Three earlier runs were no better. Without the routing of attestations, a validator sent 161 kB on average and up to 250. Four cores each were worse than two, since the hosts then withheld 0.7 to 0.9 on average.
A run with terms of 16 views says nothing about them: a starved validator was 1,300 blocks behind when the 13 stopped, so the log halted for 10 s.

## The second question for separate machines

With [grouped syncs](vote-syncs.md) and probes before feeds, do 40 validators meet their bounds under 30,000 tx/s from HTTP wallets, and where does the time go?
Wallets need more machines than batches: an earlier run saturated the tunnels of 12 servers. So the smallest cluster has 24 rollup hosts and 18 clients of four cores, and 292 cores in all.
Wallets saturated those too, so the final runs had 422 cores.

## Second results

After a gap, a follower now asks other validators for their head, and adds feeds only from those that are ahead. So a pause of the log itself adds no feed.
[The time budget](time-budget-regions.md) has the method and the latencies, which meet the bounds. These are from its run with wallets:

| For each block | Healthy | One dead | 13 dead | `639ee01`, one dead, 200 ms blocks |
|---|---|---|---|---|
| Sent by the mean validator (kB) | 102 | 101 | 115 | 841 |
| By the second highest | 149 | 144 | 157 | 972 |
| By the highest | **208** | 172 | **202** | 1,329 |
| The mean validator's CPU time (ms) | 27 | 28 | 28 | 95 |

**One validator exceeds 200 kB.** All clients sent their ledger transactions to it, and it forwards each to the 39 others, which is 57 to 69 kB a block. In a run with batching clients it sent 154, 171 and 244 kB.
Sending them only to the next proposers, as with attestations, would remove most of that. It was not built: a pool orders a sender's transactions by nonce, and relies on every validator having each of them.

What stands in the way of the goals:

| Goal | Obstacle |
|---|---|
| 60 kB a block | Feeds, blocks and votes were 51, 29 and 21 kB in the first results. The first two carry the blocks' content, so they grow with the load |
| 10 ms of CPU a block | The profile is flat. Ed25519 takes about 5.8 ms and the kernel about 9, so both together exceed the goal. Copying takes 1.4, and the rest is spread thinly |

## The two causes of over 200 kB

The runs' counters by method, in windows of 32 s so that each has one term of every validator:

| kB for each block | Total | Feeds | Ledger transactions | Blocks | Votes and certificates | Checkpoints | Other |
|---|---|---|---|---|---|---|---|
| With wallets: the validator that admits the ledger's transactions | 203 | 71 | 68 | 30 | 19 | 1 | 14 |
| The second highest | 144 | 88 | 0 | 31 | 19 | 1 | 5 |
| After a registry change: the validator that admits them | 190 | 34 | 72 | 34 | 20 | 15 | 15 |
| The highest of the others | 185 | 110 | 0 | 35 | 20 | 15 | 5 |

**Checkpoints, fixed.** A validator that stores no batches asked all 40 validators for a checkpoint every 5 s, to learn whether it has joined a storage group, and named the genesis registry as the one it had. So from the first registry change on, every answer held the whole registry of 35 kB, for good.
That grows with the square of the validators. Now it asks one validator and names its newest registry, and asks all only after a change, or once a minute. A model's review added that minute: the query is a race, which a near liar can always win.
On 40 machines at 10,000 tx/s, checkpoints were then 1.2 kB a block after a change, and 2.9 in a window with the query of all. The highest validator sent 131 to 138 kB, of which 70 were ledger transactions; at that load its feeds and blocks are smaller.
The burst at a change stays: every node asks every validator for the new registry once, which was 8.5 MB for each validator, and the feeds carry it too. With two terms in its window, one validator sent 229 kB a block then.

**Ledger transactions, not fixed.** They are 90 deposits a second of about 390 bytes, sent once to each of 39 validators. None was sent twice. The runner gives a chain's whole load to one client, and so to one endpoint; spread over three, they would be 23 kB each.

Sending them only to the next six proposers would leave about 10 kB, and the nonces' order, which I had feared, would cost only a resubmission. But it opens a way around fees. A pool drops a call that forces an item once another transaction has used its nonce, since the item would be posted unpaid.
It knows the nonces of the transactions that it has pooled, and recovers at most 64 others in a block, because that delays its vote. With routing, any user could hide the transaction behind 64 others, and a later proposer would force the item for free. Today that takes a faulty validator or lost messages.
Closing it needs the remaining recoveries off the vote's path, with a queue of their own; compressing the transactions, which are mostly ABI padding, needs a new message. Neither is worth 3 to 8 kB over the bound at one endpoint.
