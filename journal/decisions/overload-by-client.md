# Overload by client

## Problem

At 2 to 5 times its capacity C, `639ee01` finalized 57% of C, and payments of other rollups never finished. A model's analysis, on 10 Intel vCPUs, found these causes.

| Cause | Evidence |
|---|---|
| Admission had no budget, and a backlog of 2 s started retries on the verifiers | From 105,000 to 120,000 tx/s on 32 cores, verifiers went from 10.9 to 14.0 cores while 13% less was finalized |
| Requests waited in the socket until their client repeated them on every node | All 36,133 unanswered batches of one run ended in a timeout |
| Refusals opened nonce gaps | 210,000 refusals led to 719,000 of successors. On 24 machines these lasted 30 s beyond the overload, and 8,140 valid transactions got `nonce too high` for good |
| Each chain's window assumed the speed of a free thread | The nodes stayed at 9.7 of 10 cores with windows of 100%, 50% and 30% |
| [A ping deadlocked busy WebSockets](../bugs/STUCK-94-ping-deadlock.md) | |

No server can admit everything: admission takes about 50 of 167 µs, which leaves 45% of the peak at 5 C. Nor can it refuse without opening gaps, because the sender is unknown before the check.

## The prototype

Its parts accumulate here, at 150,000 tx/s for 18 s where C was 45,000. Each row is one run.

| Added | Finalized tx/s | Unanswered | Other rollups, p50 and p99 (ms) |
|---|---|---|---|
| Nothing | 20,900 | 1,803,000 | 1,947; never |
| Repeats by hash, idle pings | 21,800 | 1,493,000 | 2,010; never |
| Verifiers queue unchecked bytes | 25,300 | 1,408,000 | 1,249; never |
| The operator does too | 38,100 | 590,000 | 811; 1,498 |
| Lag control | 41,700 | 0 | 611; 1,204 |
| The fourth row, refusing instead | 36,700 | 0 | 607; 2,887 |

It had one queue for each chain, so regular users waited 77 s. It also ignored fees, had no share of the memory, and gave error 4 to every batch, on which viem and ethers throw.

## Design

| Question | Choice | Rejected |
|---|---|---|
| How does a client opt in? | A method, `interlane_sendRawTransactions`. It also saves an envelope for each transaction | A flag in the URL, which would reach viem with a copied URL. A header, which browsers cannot set on a WebSocket |
| Who is deferred? | An address with a backlog of its own. Addresses take turns in the signature queue, the refills and the pool | Everybody while the chain has a backlog. A flood that does not opt in would then starve the queue for ever |
| Whose memory? | A queue may hold 8 times the free memory, so some is always left | A fixed share, which wastes most of it on one sender's backlog |
| Fees | A quarter of each refill goes to the highest claimed fees | Strict order by fee, which breaks the order of nonces as soon as fees vary |
| Which node checks a queue that all have? | The first in the registry. Each later one waits 350 ms more, and then doubles what it takes every 200 ms | Taking a whole second of arrivals, as the prototype did: one lost entry would start a race with the operator |
| When is a commitment late? | Beyond 1.5 times the recent minimum, one block and 50 ms | A fixed 100 ms. Across regions inclusion takes 283 ms, and the chain would stay at 3% |
| Clients that do not opt in | They are admitted while that works. Once their checks are mostly wasted on a saturated chain, they are refused by hash | Refusing at random, which blocks every busy sender. Checking all to refuse by sender, estimated at 34% of the CPU at 5 C |
| How long does a refusal hold back successors? | 5 s | 3 minutes. A busy sender's new nonces are ahead of its retries, so each refused successor opened the next gap |

The prototype's scanner of JSON batches was not taken. Equal errors share one serialization instead.

## Results

`sustained-overload.toml`, on 10 vCPUs of an idle AMD EPYC without IFMA, without LTO or audit. The p99 was 719 ms at 21,000 tx/s, 701 at 24,000 and 1,088 at 27,000, so C is 24,000.
Each row is one run, and ended before the backlog had drained. "Half" is `--time-scale 0.5`.

| Variant | Finalized tx/s | Unanswered | p99 (ms): other rollups; inbound; new senders | Regular users, p90 (s) | GiB |
|---|---|---|---|---|---|
| Opt-in | 26,800 | 0 | 1,072; 1,176; 1,176 | 11 | 13 |
| Half, 150 ms tolerated instead of 50 | 29,400 | 0 | 1,140; 1,341; 1,472 | 7.7 | 10 |
| Half, without lag control | 23,700 | 776,000 | 6,175; 7,498; 4,577 | never | 10 |
| No opt-in | 17,400 | 6.2 million | never; 29,219; never | never | 11 |

The design as it is, with released permits, a later start of throttling, a steeper controller and the state on disk, ran on another such machine. That was slower: 930 ms at 24,000 tx/s, and 6,545 at 27,000.

| Workload | Finalized tx/s | Unanswered | p99 (ms): other rollups; inbound; new senders | Regular users (s) |
|---|---|---|---|---|
| Opt-in | 23,900 | 0 | 1,047; 1,257; 1,154 | 24, p90 |
| No opt-in | 17,000 | 4.8 million | 8,329; 19,479; 5,793 | 23, p90 |
| `flood.toml --rate-scale 0.75`, 32 vCPUs | | 0 | 1,196; 679 after the flood | 6.4, p99 |
| `rush.toml --rate-scale 0.75`, 32 vCPUs | | 0 | 3,625; the sale 3,678 | |

Releasing the permits did not end the timeouts without the opt-in, so the socket was not their only cause. Admission within a chain's share outranks the I/O threads, and that share is sized for 32 cores, which is the next suspect.
`rush.toml` had 4,107 refusals, and certificates took 37 ms against 7 in the run after it. There was no control run, so this design, the state on disk and the host are all possible causes.
On an idle machine with IFMA, the same command gave 744 ms for other rollups and 802 for the sale, on 14.3 cores. The comparison without IFMA is still missing.

A rate can exceed C because C is bound by latency, and larger blocks cost less for each transaction. The gains of the takeover rule, the lanes and the waste limit were not measured separately.

One audited run had the eight faults of `failover.toml` on top, at half the rates and times, on a loaded machine and before the state moved to the disk. It had no violation, and every operation was served.
It finalized only 7,000 tx/s during the load, and 2.3 million requests went unanswered. With faults that close together, the throttled rate may never recover between them.

### Where the time goes

The first run with the opt-in, sampled for 4 s just after the peak. Ten cores at C's 350 µs a transaction would finalize 28,600 a second, so the run took 1.07 times that limit.

| Threads | Share | Work |
|---|---|---|
| I/O and blocking | 40% | Consensus, peers, history and files. 3,000 tx/s already take about 3.4 cores |
| Admission and execution | 24% | |
| Hashing and signatures of batches | 19% | |
| RPC and connections | 14% | About 4 µs for each of 350,000 requests a second, mostly repeats |
| Idle | 3% | |

A block's mean stages were 14 ms of admission, 44 in the batch, 11 for its certificate, 10 for its slot, 24 of execution, 13 of attestation, 62 of inclusion and 201 of finality. The last payments are those of the busy
senders, which wait in the queue for work and not for other nodes. Regular users are half of the busiest rollup's throttled rate, and get just that half.

## What went wrong

- The first runs assumed the Intel machine's C, and so offered 3 to 7.5 C. Timeouts then fed themselves: the rate fell from 30,000 to 12,000 with the opt-in, and to 5,000 without. So the design does not yet survive 10 C.
- Runs beside compilers gave the nodes 4 of their 10 cores, and showed nothing.
- The limits of admission could not see requests that waited in the socket behind 256 slow batches. An overloaded chain's batches now release their permits.
- With lag control after any wait of 200 ms, `rush.toml` had a p99 of 14 s at its full rate on that machine. There was no control run. Throttling is a suspect, so it now starts at a backlog of 2 s.
- [The review](review-of-overload.md) found that executed bytes could be refused.

## Open

- A full queue refuses, which opens gaps in it. Nothing orders the retries that fill them.
- Without the opt-in, a flood's senders stop at their first refusal until a retry reaches a node that admits it. Remembering refused hashes in order would let a node admit exactly those.
