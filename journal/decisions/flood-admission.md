# One admission job for a flooded chain

## Problem

For clients that do not opt in, [the overload design](overload-by-client.md) finalized 71% of the capacity, left 4.8 million requests unanswered, and delayed other rollups by 8 s.

Timers around each step of a batch showed that even the steps with a timeout of 250 ms took over 700. So the threads that answer clients did not run. Retries bring a flood to all four nodes of a chain, and each ran up to 12
admission jobs for it, at the priority of its I/O threads and above that of a verifier's RPC threads. A batch also waited for a query thread, at the lowest priority, if any of its transactions had just executed.

## Experiments

`refused-overload.toml` at 0.55 of its rates and 0.4 of its length, on 10 vCPUs of an idle AMD EPYC without IFMA. That assumes a capacity of 24,750 tx/s, which was not measured again and has probably risen.
Each row is one unaudited run that ended 2 s after the load. All already look for executed retries in memory, and wait at most 250 ms for a search while the chain is overloaded.

| Admission jobs of a chain, always | Finalized tx/s | Unanswered | p99 (ms): other rollups; inbound; new senders |
|---|---|---|---|
| 12 | 25,500 | 2.1 million | unfinished |
| 2 | 25,200 | 0 | 2,121; 2,374; 1,206 |
| 1; verifiers refuse at a backlog of 1 s; large messages leave the I/O threads | 21,900 | 145 | 974; 1,026; 956 |

On a shared machine, whose speed varied by a factor of two between runs, these showed no gain: a higher priority for the I/O and connection threads, a lower one for admission, and earlier refusals on verifiers alone.

## Decision

A fixed limit would cap a healthy chain, which needs three cores of admission at 50,000 tx/s. So a chain runs one job only while its commitments are late and it has refused transactions unchecked within 5 s.
**That conditional rule has not run on an idle machine.** The other two changes of the last row were not measured alone, and are not adopted.

## The suspected regression of `rush.toml`

It was none that three pairs could show. At 0.75 of the rates without IFMA, other rollups had a p99 of 9,298 ms, 933 ms and an overload on `639ee01`, and of 1,411, 1,237 and 15,816 ms on this design.
The host withheld CPU time during the last three runs. Both need 17 to 21 cores on average, so the sale's peak exceeds such a machine, and the host's speed decides.

## A limit on nonces, not adopted

Commit `14c33a34`, on the branch `prototype-offloading`, replaces the rule of one job. It answers three causes, which were sought on 8 to 12 shared vCPUs, with each thread's time on a core and in the run queue.

| Cause | Evidence | The prototype's change |
|---|---|---|
| Refusing all of an address feeds itself | After a 20 s shortage at 30,000 tx/s, only 16,000 to 32,000 were finalized for the next 30 s, on 9 of 12 cores, with 1.6 million refusals. Refusals open gaps, gaps count as waste, and waste refused the retries that would close them. On 30 machines a backlog of 400,000 stayed for 60 s beside idle cores | A client with a backlog gets its lowest nonces checked. Waste counts only while no core is idle |
| Jobs waited for rayon | A verifier's rayon threads waited 76 times as long as they ran, against 25 for others at their priority, while its execution used 0.03 cores. Jobs were also demoted after 250 ms of mere waiting | While no core is idle, parallel iterators stay on the job's thread. Demotion counts CPU time |
| Large messages shared the I/O threads' queue | By reading | They have an executor of their own |

Two smaller changes have no measurement of their own: a late announcement replaces a running fetch, which saves recovering senders without hints, and a backlog's log is cleaned up to five times less often.

### Why nonces

A node should refuse whole senders, but knows none before the check. A nonce is the one attribute of a sender that the bytes show, and it changes slowly. So a limit on it refuses the same senders on every node, and opens no gap below an admitted nonce.
The limit is the quantile of recent arrivals that 0.85 to 1.5 times the client's sent rate allows.

| Rejected, by reasoning | Why |
|---|---|
| Admit in the order of first arrival | Retries come in waves at 2, 6, 14, 30 and 62 s. A pool would have to hold 32 s of capacity, filled at five times that rate |
| Admit a nonce that some pooled sender expects | Half of Zipf traffic has nonces that many senders share |
| Recover every sender, and refuse by sender | 16% of the CPU on average with IFMA, and half without |

### Results

`refused-overload.toml --rate-scale 1.052 --time-scale 0.45` on 10 idle vCPUs without IFMA, with the files in memory. Each row is one unaudited run of one build with switches, which ended 2 s after the load.
The scale came from a rising load, which overestimated the capacity: no more than 37,000 tx/s were finalized in it. So these runs offered 2.6 to 6.4 times that.

| Variant | Finalized tx/s | Unanswered (millions) | p99 (ms): other rollups; inbound; new senders |
|---|---|---|---|
| Every switch off | 19,002 | 2.8 | 7,554; 12,336; unfinished |
| The prototype | 19,325 | 4.7 | 9,276; 9,230; 3,660 |
| Also throttling from a backlog of 250 ms instead of 2 s | 14,644 | 4.8 | 3,910; 4,447; 1,809 |
| That with the old refusals | 12,582 | 4.7 | 6,633; 6,964; unfinished |
| That with the limit, and all ordered work above admission beyond its share | 16,589 | 4.8 | 3,404; 3,585; 2,968 |
| Early throttling, large messages at a lower priority, 5 ms of tolerated delay | 17,828 | 7.2 | 5,747; 6,663; unfinished |
| `sustained-overload.toml`, the prototype | 33,557 | 1.4 | 1,456; 1,513; 1,138 |
| The same with early throttling and those priorities | 37,334 | 1.0 | 1,192; 1,184; 1,164 |

**Where the time went** in the second row, at the peak: the three operators of the smaller flooded rollups spent 0.9 to 1.0 cores each on jobs of the highest priority, which is one rollup's share of admission.
That share assumes 32 cores. Their limits apparently never started, probably because a stalled chain reset their evidence. The busiest operator's limit did, and fell to its floor of 500 tx/s, because its window stayed closed while the verifiers lagged.
Parsing and refusing took 0.9 cores in all, and reading the sockets 0.8. So wasted checks cost more than refusals, and a faster parser would not have helped.

The commit has later corrections for that. Its model test finalizes at least 80% of the capacity without any retry.

### At the measured capacity

Ten idle vCPUs without IFMA held 32,000 tx/s for 20 s at a p99 of 742 ms, and 36,000 at 1,170. So C is 32,000, and these runs have `--rate-scale 0.71 --time-scale 0.6`. Each is one unaudited run on a disk, without LTO, which ended 2 s after the load.

| Workload | Build | Finalized tx/s | Unanswered | p99 (ms): other rollups; inbound; new senders | Regular users, p90 |
|---|---|---|---|---|---|
| `sustained-overload.toml` | `93bb6298` | 27,168, or 85% | 28,248 | 2,726; 6,085; 1,930 | Unfinished |
| | `14c33a34` | **31,326, or 98%** | **0** | **1,183; 1,334; 1,037** | 10.4 s |
| `refused-overload.toml` | `93bb6298` | 18,669, or 58% | 3.7 million | 8,492; 7,788; unfinished | Unfinished |
| | `14c33a34` | 18,445, or 58% | 3.8 million | 4,175; 4,389; 3,756 | Unfinished |

So the prototype gains for clients that opt in, in this one pair, which came after the decision. They never meet the limit on nonces. The gain therefore comes from the other changes, which were not measured apart: the inline iterators,
the demotion by CPU time, the executor of large messages, throttling from 250 ms while no core is idle, or offloading. The next step is to take the first four alone, with the priorities of the table above, and to repeat the pair. [That was done](contended-scheduling.md), and [the refusals' loops](refusals-with-idle-cores.md) were examined.

## What stands in the way of the goals

| Goal | Measured on `93bb6298` | Obstacle |
|---|---|---|
| 95% of C at 2 to 5 C | 85%; 58% without the opt-in | The priority inversions above. Without the opt-in, also shares of admission that assume 32 cores |
| 85% at 10 C for ten minutes | Not run | The prototype already left a million requests unanswered at 6.4 C, and timeouts multiply requests by four. [Wallets](signing-window.md) are a separate case |
| 800 ms for other rollups, 1,000 inbound | 2,726; 6,085 | No core is idle: 9.7 of 10 are busy. On shared vCPUs, an I/O thread then waited 6 to 10 times as long as it ran |
| 2 s for a flooded rollup's regular users | A p99 of 2,684 ms in `flood.toml`; unfinished in `sustained-overload.toml` | They get one address's share of a throttled rate |
| Blocks of 50 ms beside saturating verifiers | Four blocks took 199 to 202 ms on average, with all validators on the saturated cores | Met by priorities on one host. A hypervisor's shortage, which gave 75 ms, was not measured again |

On 32 such vCPUs at `--rate-scale 0.75`, one unaudited run each: `flood.toml` met its latency limits, with 678 ms for other rollups. `rush.toml` did not, with 3,039 ms for them and 3,231 for the sale, on 17 cores on average.
