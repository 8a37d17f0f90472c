# Skipping a leader by its votes, before its first late proposal

## Problem

Among 40 validators, one that was paused for 100 ms of each 125 gave a p99 of 1,798 ms, where a dead one gave 1,403 and the bound is 1,600 ([the time budget](time-budget-regions.md#a-handover-and-a-slow-validator)).
That entry first said that the validator kept voting. Its counters show otherwise:

| In each second | The slow validator | Another |
|---|---|---|
| Certified views | 19 | 19 |
| Syncs of votes | 0.2 | 39 |
| Proposals checked | 0 | 19 |
| Consensus messages sent (kB) | 250 to 420 | 375 |

It read each view's finalization before it had checked the proposal, so it had nothing to vote for. But it passed the certificates on, and simplex takes any message for activity. So the others waited for the leader timeout in each of its terms.
The judge of slow leaders saw that its votes were behind, but also required one late proposal, and does not judge a term's first two views. A term that ends in its first view was never evidence.

The simulator reproduces it with `regions --fault lagging-validator`, which delays everything that one validator receives by `--lag-ms`. With 500 ms, each of its terms starts with a gap of 421 ms; a dead validator's starts with 182.
The older fault, which delays what a validator sends by 100 ms, does not show it.

## Options

| Option | Verdict |
|---|---|
| Count a timeout in a term's first view against its leader | Not built. It helps from the second term on, and among 40 the first sets the p99 of 32 s. It also blames a leader for its predecessor's delay |
| A shorter timeout for a term's first view | Not built. That view needs the most time, so healthy distant leaders would be skipped |
| The slow leader votes to nullify its own term | Not built. It enters that view later than the others time out |
| Skip every leader whose newest vote is four views old | Not built. One pause, or one leader that withholds its blocks, would cost a correct leader its term |
| **Skip a term whose leader has lagged for the blocks of two terms** | Built |

A validator lags while its highest vote for a proposal trails the highest notarization by more than a round trip, which is also what a skip costs. One timely vote resets the count, and no suspension follows, so a validator that has caught up leads its next term.
The rule applies only with terms and a `round_trip_ms`. Otherwise a validator's turns recur fast enough for the old rule.

## What a faulty validator gains

A skip is a vote to nullify, as after a timeout, so safety is not at stake. Only a validator's own connection can report its votes.
Faulty leaders can keep a correct validator from voting, by withholding their blocks. That takes two of them, and the rule also requires that the previous term is complete. So a validator that could catch up is skipped only directly after a faulty leader,
which can already end its successor's term by equivocating in its last view. The rule skips no two terms in a row, and none while f other validators are impaired.

## Results

Simulated, seed 1, p99 in ms. "Before" is the same build with the rule switched off, or for 40 validators the previous commit.

| Fault | Before | After | One dead validator |
|---|---|---|---|
| 7 validators, lag of 200 ms | 1,381 | 1,381 | 1,350 |
| 7, 300 ms | 1,615 | 1,418 | |
| 7, 500 ms | 1,584 | 1,350 | |
| 7, 1,000 ms | 1,584 | 1,349 | |
| 13 with terms of 16, 250 ms | 1,486 | 1,268 | |
| 40, 300 ms | 1,410 | 1,206 | 1,206 |

Without a lag, the percentiles are identical in one region, in three, five and distant ones, with random pauses of 30% of the time, and with the older slow fault. With one dead validator the p99 is too.

Two wrong turns:

- I first allowed one more view of lag, for syncs. Seven validators gained as much, but among 40 only 13 skipped the leader, one too few, and the p99 stayed at 1,410. At 250 ms, 13 validators gained nothing.
- With a dead region of five, the first version's p99 rose from 2,486 to 2,944 ms in seed 1. In six more seeds it was equal five times and 135 ms lower once.

The lag depends on the observer, so near the threshold only some validators skip. That cost nothing above, but they withhold their votes to finalize, so with a further validator dead such a term may last until the stall timeout. The older rule has the same weakness; the simulator injects one fault, and did not test it.
A correct validator that is always further away than `round_trip_ms` is never tried again while it is. It still votes, and at most f are skipped.

A term that starts within two terms of the slowdown still costs one timeout, as one just after a death does. A dead validator's terms now also count in `interlane_log_slow_leader_skips_total`.

## The question for separate machines

The simulator charges nothing for CPU, so it lags by a chosen delay. Does a real validator that is short of CPU lag steadily enough to be skipped in its first term, and is the p99 among 40 then below 1,600 ms?
And do the [checkpoints after a registry change](validator-traffic.md#the-two-causes-of-over-200-kb) stop?
One machine cannot run 40 validators at 20 blocks a second. The smallest cluster gives each three cores, and carries a third of the reference rate on 9 rollup hosts: 62 machines with 191 cores.

## On real processes

Each figure is one audited run of a build without LTO. Every operation was served, and every audit was clean.

**Forty validators on separate machines**, at 10,000 tx/s from batching clients, with 1.2 million wallets and the usual 90 deposits a second. The hosts withheld 0.05 cores from the mean validator, against 0.27 in the earlier run. It cost 21 core-hours.

| p99, ms | Measured | Required |
|---|---|---|
| Healthy, with a handover | 1,161 | 1,400 |
| One validator paused for 100 ms of each 125 | 1,368 | 1,600 |
| That one, and another dead | 1,355 | |

**This meets the bound at a third of the load, but does not confirm the new rule.** With less to do, the paused validator kept voting, with 30 syncs a second instead of 0.2. It proposed 10 and 12 blocks in its two terms before 38 others skipped it, which fits the older rule.
The run at 30,000 tx/s, in which it stopped voting, was not repeated. For that state the evidence is the simulator's, and the next pair.

**Seven validators on one machine**, `three-regions.toml` at 9,000 tx/s with 400,000 wallets, on 16 cores whose neighbours were busy. From 30 s on, one validator got 30% of the CPU that it had used (`limit_cpu`).

| p99, ms | `afae30b1` | With the rule |
|---|---|---|
| Healthy | 1,085 | 1,074 |
| With the slow validator | 1,612 | 1,488 |
| Seconds above 1,600, of 30 | 6 | 2, at the fault's start |

In the other seconds the new build's p99 was about 50 ms higher, which one pair does not separate from the choice of the validator.

A model's review ran pauses of 400 ms in each 450 together with a kill, at a load average of 250. Its first run finalized nothing for 36 s, with 0.26 cores for the validators; two more, beside the old build, behaved like that build. The cause is not proven.
The same faults on the 16 reserved cores gave no stall: no second had under 4,471 finalized transactions of 9,000. The p99 was 1,848 ms with both faults, for which there is no bound.

45 seeds of the simulation passed with the first threshold, 30 of them from the only family with terms. The final threshold passed the consensus and simulation suites.
