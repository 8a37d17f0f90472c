# An hour on separate machines

## The question

Retention, certified snapshots, the archive, the continuous audit and validator changes were each tested alone, for minutes, on one machine.
Do they hold together for an hour of the reference load, through faults? One machine cannot answer that: its nodes share a disk and a page cache, and it cannot drop one node's unsynced writes.

A model ran and analysed it twice. The first run did not pass, and left three questions for the second:

1. With synchronized clocks, does the safety check count no violation at all?
2. Does the busiest rollup now serve the overload, after half an hour of state growth?
3. Does a node's memory level off if it runs for 45 minutes without a restart?

## Method

`workloads/hour.toml` is the reference load, with 120,000 tx/s for 30 s at minute 34. It ran on 29 virtual servers of 2 to 6 cores (AMD EPYC with IFMA), with three clients. The second run had the new seed 5317.

| Choice | Reason |
|---|---|
| A retention of 5 minutes, and a snapshot every 64 s | The floor moves about 50 times |
| Three storage groups, four operators and nine verifiers | Each machine had 8 GiB for its data. The busiest rollup had a group, an operator and three verifiers to itself. A rehearsal of ten minutes showed that half as many could fill their disks |
| 512 MiB of state memory on each node, and 2 GiB on the audit | At the end, a verifier read 9,000 to 12,000 buckets a second from its files. **The page cache held those files**, so the disk's speed was not tested |
| The archiver and `audit --follow` on machines of their own | The archive was a directory, which a static HTTP server gave to the auditors |

The first run had the default build of `b91e7d29`. **The second had two builds.** It started on `740ea1ca`, and the loss of all power at minute 14 restarted every server on `16f70aa8`, which adds
[the last change for overloads](refusals-with-idle-cores.md). So its first ten minutes are of the earlier build. Neither has the later changes, among them the skipped terms of a lagging leader and the sync of archived files.

## Results

**The second run passed every check of the workload.** Nothing final was lost. The overload is still served slowly, and memory is [not shown to be flat](#memory-and-disks).

| | First run | Second run |
|---|---|---|
| Violations of the safety check | **1,038,352** | 0 |
| Replayed transactions; compared balances and slots; messages, all resolved | 111.3; 45.6; 9.7 million | 111.3; 45.6; 9.7 million. No value was skipped |
| The continuous audit | No violation | No violation. Its lag had a median of 1 s, and reached 15 s in the overload |
| The p99 of the first and the last ten minutes (ms), with a limit of 1.1 for the ratio | 752 and 748 | 588 and 621, a ratio of 1.06 |
| Served, with a limit of 99.9% | **99.886%** | All 111,273,862 operations |
| Admitted and never finalized | **1,315**, whose nonces the clients' own empty transactions had used | 0 |
| Unresponsive endpoints | **One**, the removed validator | None of 164 |
| The largest error of a clock (ms) | **144** | 1.1 |
| Cores that all machines lost to the hypervisor, in the first and the last ten minutes | 14.7 and 10.2 | 1.4 and 1.4. The worst machine lost 1.1 for a minute |
| The servers' busy cores, likewise | 26.3 and 29.0 | 21.7 and 25.6 |
| The checks' duration; the runner's peak memory | 35 minutes; 7.6 GiB | 19 minutes; 8.3 GiB |

The second run's lower latency is not shown to be a gain of the code: its machines lost a tenth as many cores. Its p99 over the whole hour was 21.7 s, because of the overload, and 643 ms without the busiest rollup.

### The clocks

The first run's five examples were blocks "reported as final" 1 to 3 ms too early, while the validators' clocks were 78 to 144 ms ahead of the first client's. The check allows 100.
That runner counted early reports together with lost results, so its count could not show that the clocks caused them all.

| Option | Verdict |
|---|---|
| Allow more than 100 ms | No. It would hide a report that is two blocks early |
| Set the clocks every ten minutes, as in the first run | Failed. A client uses the monotonic clock, which ignores a step, and the machines' frequencies differ by up to 50 ppm, or 180 ms an hour |
| Let the runner use the wall clock | A step would then count as latency |
| **Run chrony, with the first client as the reference** | Chosen. It corrects the frequency, which the monotonic clock follows too. Of 26,597 offsets, 99% were under 0.1 ms |

### The runner

- It failed the first run for the stopped validator too. It now skips the endpoint of a genesis validator that the newest epoch lacks, and says so in a note. Stopping a member still fails the run.
- It computed the expected balances after the replay, for 11 minutes on 1.4 cores. A thread now does that during the replay, and keeps them on disk. It still ended five minutes after the replay, whose cores it shares, and the peak memory rose by 0.7 GiB.
  The replay also took 11 minutes instead of 18, on a machine that lost fewer cores, so only about 6 of the 16 saved minutes are that change's. Replaying during the load would need the other clients' records early, and was not built.
- For the first run, `prepare` had to keep the topology's `[history]`, and the replay had to read an archive.

## The time budget

These are the second run's last ten minutes, at 30,000 tx/s.

| Cross-rollup latency (ms) | p50 | p99 |
|---|---|---|
| Measured | 553 to 556, by minute | 621 |
| The workload's floor: two finality waits and two blocks | 500 | 500 |
| Least on such hardware, [as estimated](time-budget-24-machines.md) | 539 | 564 |

A payment passes the stages on each of its two chains. They are timed for each batch or block, and their p99s are bucket bounds.

| Stage (ms) | Mean | p99 | Mean on the median machine | On the 90th percentile | On the worst |
|---|---|---|---|---|---|
| Admission, operators | 7.1 | 30 | 7.4 | 8.5 | 8.5 |
| Batch, oldest transaction | 48 | 75 | 48 | 48 | 48 |
| Storage certificate | 8.4 | 30 | 8.3 | 8.6 | 8.6 |
| Slot | 5.9 | 15 | | | |
| Execution, operators | 4.5 | 30 | 4.7 | 12 | 12 |
| Execution, verifiers | 4.6 | 20 | 4.6 | 20 | 20 |
| Attestation | 1.1 | 10 | 1.2 | 8.6 | 8.6 |
| Inclusion, seen by verifiers | 41 | 75 | 41 | 42 | 42 |
| Finality | 200 | 250 | 200 | 200 | 200 |
| Relay, during finality | 3.6 | 20 | 3.6 | 4.2 | 4.2 |

| The time of the 28 running servers, from `/proc/stat` | Cores of the mean server | µs for each transaction |
|---|---|---|
| Computing in user space | 0.60 | 557 |
| The kernel: network, files and wake-ups | 0.32 | 296 |
| Of those two, the network's tunnels | 0.10 | 93 |
| Waiting for the hypervisor | 0.05 | 45 |
| Waiting for the disk | 0.02 | 22 |
| Idle | 2.47 | 2,302 |

The verifiers took 255 µs, the operators 163, the storage nodes 89, the audit 72, the validators 46 and the others 33. Servers sent 5.2 kB and wrote 7.7 kB for each transaction.
They mostly wait for the next block, so at this load the base layer's parameters set the latency.
**The last were last for two reasons.** The worst means of execution and attestation are those of the busiest rollup, whose blocks are the largest. The operator with the worst p99s of admission and execution, 50 ms, lost 0.5 cores to its hypervisor.

## Faults

Each cell has the first run and then the second. The last column is the highest p99 of any client's 2 s in that minute. Without a fault it was 700 to 1,040 ms in the first run, and 620 to 890 in the second.

| Event | Minute | Ready after (s) | Worst p99 (ms) |
|---|---|---|---|
| Power loss: the busiest operator | 10; 11 | 3; 5 | 1,757; 1,399 |
| Power loss: a validator, with the leading sequencer and a storage node | 12; 12 | 4; 4 | 1,418; 1,015 |
| **Power loss: all 29 servers at once** | 18; 14 | 2 to 6; 2 to 12 | 7,060; 6,866 |
| Empty disk: a verifier of the busiest rollup, an operator, another verifier | 20, 22, 28 | 4 to 7; 5 to 11 | 946; 670 |
| Empty disk: a validator, with a sequencer and a storage node | 24 | 21; 17 | 946; 689 |
| Empty disk: a storage node | 26 | 69; 60 | 1,436; 736 |
| A validator is replaced, and stopped | 30 to 31 | | 703; 829 |
| **120,000 tx/s for 30 s** | 34 | | **126,736; 92,448** |
| A restart of each of the other 28 hosts | 39 to 49; 10 to 11 and 41 to 48 | 2 to 6; 1 to 12 | 1,460; 819 |

**In the first run the overload collapsed the busiest rollup.** Its operator used 3.6 of 6 cores, and refused 43,000 to 67,000 submissions a second as `client_backlog`. Then 400,000 operations waited on idle machines for 60 s,
until the clients' backoff had passed. The backlog ended 170 s after the overload, and clients gave up 126,785 operations. Two short runs with a young state did not collapse, and we wrongly took the first of them for a cure.
[Three loops of refusals](refusals-with-idle-cores.md) were the cause.

**In the second run it did not collapse, but it was slow.** The backlog ended 85 s after the overload, and the slowest payments took 93 s of the 126 that a client allows. The client of the small rollups kept a p99 under 1.9 s.

| Seconds after the overload began | 10-20 | 20-30 | 30-40 | 40-50 | 60-70 | 100-110 |
|---|---|---|---|---|---|---|
| Sent by the client that has only the busiest rollup, a second | 41,200 | 41,200 | 29,700 | 10,400 | 10,700 | 10,500 |
| Finalized | 19,500 | 13,000 | **7,100** | 11,600 | 20,300 | 28,600 |
| The operator's idle cores, of 6 | 0.9 | 1.3 | 1.3 | 1.5 | 2.1 | 2.4 |
| Its stolen cores | 0.4 | 0.3 | 0.3 | 0.6 | 0.3 | 0.1 |
| Its pool at the end, in thousands | 498 | 850 | 1,043 | 1,013 | 753 | 86 |
| The idle cores of the busiest verifier, of 4 | 0.3 | 0.1 | 0.2 | 0.2 | 0.8 | 1.1 |
| Two verifiers' refusals a second: `admission_queue_full` | 0 | 28,300 | 59,200 | 1,800 | 0 | 0 |
| `predecessor_refused` | 0 | 8,200 | 39,700 | 11,000 | 0 | 0 |

The operator refused only 6,000 submissions. Clients resend to the verifiers after 2 s, and those then had no idle core. The mean time to a commitment's inclusion rose from 31 to 297 ms, and the finalized rate fell to a quarter of its later one.
So the retries probably cost the verifiers the CPU time that finality needs. That is read from these counters; no profile was taken, and larger verifiers were not tried.

## Memory and disks

In the first run no node ran for over 31 minutes. In the second, one node of each role had its planned restart before the loss of all power, and then ran for 45 minutes.

| Median resident MiB in minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | Peak |
|---|---|---|---|---|---|---|---|
| **Busiest operator** | 905 | 1,004 | 1,041 | 1,621 | 1,594 | 1,596 | 2,985 |
| Its verifier | 573 | 728 | 763 | 1,071 | 1,064 | 1,065 | 1,830 |
| Another operator | 886 | 891 | 960 | 1,017 | 1,019 | 1,052 | 1,311 |
| A verifier of a quarter of the load | 853 | 890 | 950 | 995 | 1,034 | 1,056 | 1,211 |
| **Validator** | 220 | 292 | 361 | 361 | 385 | 401 | 426 |
| Storage node | 249 | 227 | 321 | 342 | 349 | 378 | 1,150 |
| Sequencer; relayer | 42; 27 | 44; 28 | 44; 28 | 47; 29 | 46; 29 | 44; 29 | |
| Archiver | 184 | 198 | 204 | 210 | 196 | 197 | 345 |
| Audit | 1,931 | 1,884 | 1,944 | 1,953 | 1,924 | 1,933 | 2,338 |

**The overload left the busiest operator 550 MiB larger, and its verifier 300,** constant for the remaining 24 minutes. A restart took the other two verifiers back to 750. What holds that memory was not found out.
The other operator, verifier and storage node still gained 2 to 3 MiB a minute at the end. They have the same store as a validator, and their states grow, but their growth was not attributed.

### A validator's growth is the store's memtables

The first run's validators gained 2 MiB a minute, which a restart did not undo. We guessed the read caches, and that was wrong.

A heap profile by jemalloc, on one machine with six times the ledger's load for 20 minutes, had one site that kept growing: the memtables, from 2 to 97 MiB. The other large ones had stopped growing after 8 minutes, or followed the backlog.
fjall flushes a memtable at 16 MiB, and all of them when its journal reaches 64 MiB. That takes a validator 23 minutes, and a restart replays the journal, which explains both observations.
fjall also **frees a flushed memtable only at the next flush** of any keyspace, because it collects old versions when it rotates one. So the memtables hold at most about two journals.

The second run's validator shows that cycle:

| Minute | 15 | 21 | 23 | 33 | 35 | 45 | 55 | 57 |
|---|---|---|---|---|---|---|---|---|
| Resident MiB | 273 | 332 | 345 | 398 | **356** | 384 | 416 | **384** |
| Since the previous column | | | All were flushed | | One was flushed | All were flushed | | One was flushed |

Its memory rises by 3 to 6 MiB a minute and falls by 30 to 40 once a cycle. The second cycle was still 18 to 28 MiB above the first. So the main growth is bounded, but **two cycles cannot exclude a leak of 1 MiB a minute.** That needs a run of several hours.

### Disks

These are of the second run. The first differed by under 20%, apart from the audit.

| Peak MiB on disk in minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Busiest rollup's verifier: history | 1,065 | 1,123 | 1,067 | 1,330 | 1,256 | 1,072 |
| Its old state; its key-value store | 188; 228 | 192; 302 | 211; 263 | 215; 260 | 197; 265 | 196; 237 |
| Its storage node: batches | 858 | 873 | 870 | 1,065 | 1,029 | 870 |
| Validator: blocks and consensus log | 403 | 403 | 407 | 422 | 414 | 409 |
| Its key-value store | 29 | 64 | 70 | 77 | 92 | 93 |
| **The live state, which grows** | | | | | | |
| That verifier | 272 | 389 | 450 | 552 | 550 | 588 |
| A verifier of a quarter of the load | 941 | 1,032 | 1,222 | 1,310 | 1,258 | 1,321 |
| Its storage node: snapshots | 1,046 | 1,224 | 1,420 | 1,535 | 1,820 | 1,596 |
| Audit | 2,081 | 2,373 | 2,557 | 2,746 | 2,887 | 3,015 |

History stays bounded. A validator's key-value store had not levelled off, after only two rotations of its journal. In the first run the audit reached 6,371 MiB by minute 44, which was [a bug](../bugs/audit-change-files.md).

## A day and a year

These follow from the first run's minutes 1 to 5, before anything was pruned. The second run's archive and disks grew at the same rates. A day has 2.6 billion transactions, and a year 946 billion. The total assumes a retention of seven days and one archive.

| | Bytes for each transaction | Goal | One copy, a day | Copies | All copies after a year |
|---|---|---|---|---|---|
| Archive, with the base blocks | 181 | | 469 GB | 1 | 171 TB |
| Batches | **188** | 140 | 487 GB | 4 | 15 TB |
| A rollup node's history, without old state | **235** | 85 | 609 GB | 4 | 17 TB |
| Old state, kept for an hour | 44 | | 5 GB in all | 4 | 0.02 TB |
| Base blocks and the consensus log | 35 | | 91 GB | 4 | 3 TB |
| **History** | | | | | **206 TB**; the goal is 200, and 639ee01 needs 1,770 |
| Live state, if it keeps the rate of minutes 11 to 44 | 10.5 | | 27 GB | 9, with the audit | 89 TB |

**All three goals are missed.** The busiest rollup's batches take 151 bytes and the others' 225, because small batches compress badly and have more framing; its history takes 212 against 258.
A history of 85 bytes would need blocks without their transactions, which storage nodes already hold.

**State, not history, is what ends a year.** This load adds about 0.23 keys for each transaction. Its contracts have 164 million slots in all, so it would stop growing; a real one need not. At that rate a day adds 600 million keys, and a year 220 billion.
A node needs 3 bytes of memory a key, so a verifier of all rollups gains 1.8 GB a day, and 660 GB a year. Spreading the rollups divides that, but the busiest one cannot be divided.

### What a key should cost

The prices are assumptions: for a GB and month, $0.02 in an archive, $0.08 on NVMe and $4 in memory; $0.04 for a core-hour; and ten years.

| | Resources | Cost |
|---|---|---|
| A transfer | 181 archived bytes; the retained history; 300 µs of CPU | $0.00000047 |
| A new key | 500 bytes on NVMe, in nine copies and older snapshots; 15 bytes of memory | $0.000012 |

So a key costs as much as 25 transfers, which is about 500,000 gas. The default of `new_key_gas` is the EVM's 20,000, so state is priced 25 times too low. Governors can raise it to 1,000,000, which
contracts with fixed gas limits would notice. A transaction's 21,000 gas always includes one key, so transfers to new addresses stay that cheap at any setting.

## Other findings

- In the rehearsal, a storage node with an empty disk took 143 s. It copied the oldest snapshot first, which left the table during the copy. That order has since been changed.
- In the first run a new `audit --follow` exited, because neither its archive nor a validator answered yet. [It now waits](../bugs/AUDIT-START-no-source-yet.md), as it did in the second.
- The new validator warned twice in its first minute that no peer had one ledger input that a chain pinned below the floor. The warning did not recur, and was not investigated.
