# Syncing once for a group of votes

## Problem

With 13 of 40 validators dead, every vote is needed, so the slowest survivor sets the pace. On virtual machines the p99 was 3,738 and 6,989 ms, where the simulator gave 1,620
([validator-traffic.md](validator-traffic.md)). One survivor's syncs took 7 to 25 ms, and its host withheld up to 75% of its CPU.

The consensus library's source shows why that is more than a delay. Its voter is one task, which syncs the journal after each event and handles nothing meanwhile:

| In one view | Syncs that the voter waits for | Syncs that marshal waits for | Others |
|---|---|---|---|
| Vote to notarize | Journal, vote mark | | The block |
| Notarization | Journal | | Its cached copy |
| Vote to finalize | Journal, vote mark | | |
| Finalization | Journal | Its cached copy; marshal's progress | Four files of the archive |

So from about 8 ms a sync, a validator cannot finish 20 views a second, however far ahead the others vote.

**The simulator reproduces it.** It now charges for each sync (`--sync-ms`), and pauses validators at random for up to 20 ms (`--pause-percent`). With the measured
1 ms and 10% for all, and 12 ms and 50% for one survivor, blocks came every 78 ms and the p99 was 3,029 ms. The better run on virtual machines had 88 and 3,738.

## Options

| Option | Syncs in series for a view | Verdict |
|---|---|---|
| As it was | 6, and 2 in marshal | |
| Sync only in the voter's send of a vote | 4 | Not built. A sync of 13 ms still slows the log |
| Sync the journal and the mark concurrently | 2 | Not built. After a power loss between the two, a current journal looks like an old copy. If that hits over f validators, the log halts |
| Keep whole votes in the mark, and replay them | 2 | Not built. A vote to finalize also needs its notarization on disk |
| **Queue the votes, and sync for all that wait** | **0**; each vote waits for 2 to 4 | Built |

[An earlier entry](validator-cost.md) rejected the queue, because a vote also leaves inside certificates. There are only five such exits, and each now waits for the vote.

## Why it is safe

The journal is one write-ahead log, so a crash loses only a suffix of it. The validator then restarts in a state that the library could have had after an earlier crash. That is safe
if no signature from the lost suffix has left the process. `VoteQueue` syncs the journal, then the mark, and only then releases:

| Exit | Waits for |
|---|---|
| The vote | Itself |
| A certificate to peers | The validator's own vote of that kind and view, if it is still queued |
| A certificate to marshal, which stores it, serves it and commits by it | The same |
| An answer of the library's resolver | Every queued vote |
| An answer to `GetHighestCertificate` | Every queued vote |

The library gives a vote to its own tally before it sends it. But the resulting certificate returns through the voter, which has queued the vote by then.
A vote to finalize still waits for the sync of its block, and the journal that covers it holds its notarization.

**What is weaker.** A validator can publish a finalization that it has not synced; its next vote, or at most 400 ms, does that. If all validators lose power in that time, none may have the certificate.
The block stays: 2f+1 journals hold votes to finalize it, so no view can skip it, and a descendant commits it again.

Marshal's copies of certificates and its progress are no longer synced by themselves either. They share a log with the blocks, and are synced before any pruning. The archive is synced every 250 ms instead of for each entry.
No reader waited for that, and marshal's cache keeps an entry until then.

The queue holds 256 items. With a stalled disk the voter then waits, as it did before. A failed write of the mark used to drop the vote and let its certificates go; now it is retried, or restarts the node.

## Results

Forty simulated validators in three regions, of which 13 stop; 20 s, seed 1.

| ms | Block interval | p50 | p99 |
|---|---|---|---|
| Free syncs, before | 59 | 1,074 | 1,662 |
| Free syncs, after | 59 | 1,079 | 1,693 |
| Measured syncs and pauses, before | 78 | 1,585 | 3,029 |
| Measured syncs and pauses, after | 61 | 1,166 | 1,795 |

`regions --validator-count 40 --storage-count 7 --fault dead-third --duration-s 20 --sync-ms 1 --pause-percent 10 --worst-sync-ms 12 --worst-pause-percent 50`

On one set of virtual machines with two cores for each validator, at 30,000 tx/s, one run each. The later build also had [probes before feeds](validator-traffic.md#second-results).

| | Before | After |
|---|---|---|
| p50, healthy; with 13 dead (ms) | 1,463; 2,354 | 1,382; 1,802 |
| Block interval with 13 dead (ms) | 115 | 83 |
| A validator's CPU for a block, healthy; with 13 dead (ms) | 33; 48 | 30; 34 |

Another model reviewed the change, ran 660 seeds of the simulator and added a test of power losses. It found no violation of safety, and its one minor finding is fixed.
