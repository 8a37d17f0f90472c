# An hour on separate machines

## The question

Retention, certified snapshots, the archive, the continuous audit and validator changes were each tested alone, for minutes, on one machine.
Do they hold together for an hour of the reference load, through faults? One machine cannot answer that: its nodes share a disk and a page cache, and it cannot drop one node's unsynced writes.

A model ran and analysed it with the default build of `b91e7d29`. That run did not pass, and left three questions for a second one, on the same layout:

1. With synchronized clocks, does the safety check count no violation at all?
2. Does the busiest rollup now serve the overload, after half an hour of state growth?
3. Does a node's memory level off if it runs for 45 minutes without a restart?

## Method

`workloads/hour.toml` is the reference load, with 120,000 tx/s for 30 s at minute 34. It ran on 29 virtual servers of 2 to 6 cores, with three clients.

| Choice | Reason |
|---|---|
| A retention of 5 minutes, and a snapshot every 64 s | The floor moves about 50 times |
| Three storage groups, four operators and nine verifiers | Each machine had 8 GiB for its data. The busiest rollup had a group, an operator and three verifiers to itself |
| 512 MiB of state memory on each node, and 2 GiB on the audit | At the end, each verifier read 9,000 to 12,000 buckets a second from its files. **The page cache held those files**, so the disk's speed was not tested |
| The archiver and `audit --follow` on machines of their own | The archive was a directory, which a static HTTP server gave to the auditors |

The runner could not do this: `prepare` dropped the topology's `[history]`, and its replay could not read an archive. Both were added first. A rehearsal of ten minutes,
with a retention of 60 s and every fault, served all 18.6 million operations and had a clean audit. It showed that three verifiers and one storage group for 39 rollups could fill their disks, so we doubled them.

## Result

**The workload did not pass.** The overload left operations unserved, and the clocks drifted beyond what the safety check allows. We found no loss.

| Question | Result |
|---|---|
| Was anything final lost? | None was found. The runner replayed all 111.3 million transactions from the archive. All 45.6 million balances and slots agreed with what the clients were told, and so did a sample on 164 endpoints. All 9.7 million messages were resolved. The continuous audit found no violation |
| The safety check | **Failed, with 1,038,352 violations.** The five examples are blocks "reported as final" 1 to 3 ms too early, at about minute 28. The validators' clocks were 78 to 144 ms ahead of the first client's at minute 41, and the check allows 100 |
| The p99 of the first and the last ten minutes | **752 and 748 ms**, a ratio of 0.99 against a limit of 1.1 |
| Served | **99.886%, against 99.9%.** Clients gave up 126,785 operations after 126 s, and 14 more reverted. Every unserved one was scheduled within 43 s, at the end of the overload or just after it |
| Admitted and never finalized | **1,315.** In each case the client's own empty transaction had used the nonce |
| Unresponsive endpoints | One, the removed validator |
| The runner's memory | At most 2.3 GiB during the load, and 7.6 GiB during the check, whose replay holds the states. The check took 35 minutes |

That runner counted early reports together with lost results, so **the count cannot show that all of them come from the clocks.** A lost transaction would also have changed a balance, which is counted apart, and none differed. The same symptom in
[shorter runs](twenty-four-machines.md#mistakes) ended once the clocks were set. The two counts are now separate, and the hour should be repeated with synchronized clocks.

The ratio of the p99s flatters the run. The first minute, with the first snapshots, had 850 ms, and all machines together lost 14.7 cores to the hypervisor in the first ten minutes and 10.2 in the last. The best minutes of
the two were 651 and 646 ms, and the servers' busy cores rose from 26.3 to 29.0.

## Faults

The last column is the highest p99 of any client's 2 s in that minute. Without a fault it was 700 to 1,040 ms.

| Minute | Event | Ready after (s) | Worst p99 (ms) |
|---|---|---|---|
| 10 | Power loss: the busiest operator | 3 | 1,757 |
| 12 | Power loss: a validator, with the leading sequencer and a storage node | 4 | 1,418 |
| 18 | **Power loss: all 29 servers at once** | 2 to 6 | 7,060 |
| 20, 22, 28 | Empty disk: a verifier of the busiest rollup; an operator; another verifier | 4; 6; 7 | 705 to 946 |
| 24 | Empty disk: a validator, with a sequencer and a storage node | 21 | 946 |
| 26 | Empty disk: a storage node | 69 | 1,436 |
| 30 to 31 | A validator is replaced, and stopped | | 703 |
| 34 | **120,000 tx/s for 30 s** | | **126,736**, two minutes later |
| 39 to 49 | A restart of each of the 28 hosts, 20 s apart | 2 to 6 | 1,460 |

**The overload collapsed the busiest rollup.** The client that sent only to small rollups kept a p99 under 1.7 s. The one that sent only to the busiest got 2,000 to 7,000 tx/s in several intervals, below its normal 10,000, while
that rollup's operator used 3.6 of 6 cores. It refused 43,000 to 67,000 submissions a second as `client_backlog`. Then 400,000 operations waited on idle machines for 60 s, until the clients' backoff had passed. The backlog ended 170 s after the overload.

Two later runs repeated that overload on the same machines, after only 70 s of load, when the busiest rollup's state still fitted in memory. Both were audited, and **neither collapsed**:

| Build | p90; p99; p99.9 of the four minutes (ms) | Retries |
|---|---|---|
| `b91e7d29`, with an experiment in which a late operator passes submissions to its verifiers | 841; 1,424; 2,459 | 14,000 |
| A later commit with fewer writes in checkpoints, and without that experiment | 704; 1,408; 5,639 | 77,000 |

We first took the first row for a cure, which the second refutes. The hour differed in its older state, and in the 0.9 and 1.0 cores that its operator and one verifier lost to the hypervisor. Which of the two caused the collapse is unknown.
In the second run the audit wrote no file of changes, and a storage node with an empty disk was ready after 34 s.

## Memory and disks

| Median resident MiB in minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | Peak |
|---|---|---|---|---|---|---|---|
| Busiest operator | 954 | 1,031 | 1,096 | 1,309 | 1,045 | 1,084 | 1,948 |
| Its verifier | 600 | 770 | 740 | 1,262 | 713 | 729 | 2,950 |
| A verifier of a quarter of the load | 816 | 894 | 932 | 1,028 | 958 | 1,024 | 1,341 |
| **Validator** | 256 | 301 | 356 | 371 | 389 | 415 | 465 |
| Storage node | 260 | 346 | 515 | 399 | 486 | 380 | 1,172 |
| Sequencer; relayer | 42; 27 | 44; 28 | 45; 28 | 48; 30 | 43; 27 | 40; 28 | |
| Archiver | 188 | 193 | 199 | 207 | 216 | 213 | |
| Audit | 1,886 | 1,923 | 1,939 | 1,929 | 1,930 | 1,901 | |
| The first client | 1,685 | 677 | 675 | 871 | 817 | 799 | 2,308 |

Every node was restarted at minute 18 and once more later, so none ran for over 31 minutes. A slow leak would not show.
**A validator's memory had not stopped growing,** by about 2 MiB a minute, and a restart did not lower it. Its state's cache was constant from minute 25. The new validator went from 259 to 400 MiB in 25 minutes.
The store's and the history's caches, which the ledger's small load fills slowly, are the likely cause. They are limited to 500 MiB, but this run does not show that.

| Peak MiB on disk in minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Busiest rollup's verifier: history | 1,073 | 1,109 | 1,077 | 1,316 | 1,269 | 1,090 |
| Its old state; its key-value store | 188; 231 | 194; 253 | 196; 295 | 221; 284 | 203; 288 | 198; 270 |
| Its storage node: batches | 847 | 861 | 876 | 1,074 | 1,018 | 855 |
| Validator: blocks and consensus log | 416 | 416 | 420 | 431 | 427 | 416 |
| **The live state, which grows** | | | | | | |
| That verifier | 293 | 397 | 475 | 555 | 555 | 574 |
| A verifier of a quarter of the load | 932 | 1,001 | 1,124 | 1,386 | 1,251 | 1,313 |
| Its storage node: snapshots | 1,045 | 1,223 | 1,410 | 1,541 | 1,800 | 1,599 |
| **Audit** | 2,414 | 3,562 | 4,708 | 5,944 | 6,371 | 4,145 |

**The audit's disk was not bounded,** which was [a bug](../bugs/audit-change-files.md). At minute 44 we stopped it, deleted the 4.3 GB that the fix no longer writes, and started it again.

## A day and a year

These follow from minutes 1 to 5, before anything was pruned. A day has 2.6 billion transactions, and a year 946 billion. The total assumes a retention of seven days and one archive.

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
- A new `audit --follow` exits if neither its archive nor a validator answers yet, which happened at both starts of a network. An audit that has a checkpoint resumed through the loss of all power.
- Clocks drifted apart by up to 144 ms in 45 minutes. The runner assumes 100.
