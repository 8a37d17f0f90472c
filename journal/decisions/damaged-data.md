# One mechanism for damaged files and refused resources

## Problem

An audit of release 0.4.0 damaged one file at a time on a devnet, in 388 cases. 152 ended in a crash loop with an error such as
"failed to fill whole buffer", 40 in a ready node whose queries failed, 10 in a hang and 6 in a wrong answer. Deleting one batch
segment on each validator in turn, waiting for `/ready`, lost those batches. Two disks that were full for 30 s poisoned two stores, and
the network halted a minute later while they reported ready.

Each reader had its own reaction, and nothing recorded which files must exist.

## Decision

Readers only report, to one `DiskHealth` in the runtime. Readiness reads it, and one monitor acts on it.

| Question | Options | Choice |
|---|---|---|
| How to start again | Exit and rely on a supervisor; reopen in place; `exec` | `exec`. A devnet has no supervisor, and every service holds store handles and assumes that it runs until the process stops. The simulator restarts on the same request |
| What to set aside | The directory; one keyspace or file; the groups below | Groups. One keyspace cannot be moved out of fjall, and history, outbox and state must end at matching blocks |
| Who may go first | Everyone at once; an operator; a check of the peers | A validator gives up its log only while a peer reports an intact one (f+1 if logs are pruned, since a snapshot needs that many) |
| What must exist | Contiguous numbers; a manifest | A manifest with lengths. Batches are pruned out of order, and a cut between two records leaves only valid ones |

There are three groups. Batches and snapshots are primary data, and are repaired one by one, also when the store is lost: their index is
derived from the segments. The store, the history and the base archive are derived, and go together. The log is primary, and takes the
derived group with it, because an old base snapshot over an empty log is a state that nothing else tests. The vote journal stays, so
three validators can be rebuilt at once without a forced rejoin.

An unknown format version is never damage, or a downgrade would set everything aside. Neither is a refused resource.

The `exec` comes from a thread that is started before the process lowers its priority. Otherwise each restart would add the
niceness again.

## What the libraries do in silence

Found by reading fjall 3.1.14 and commonware 2026.10.0, except the last row.

| Behaviour | Answer |
|---|---|
| fjall deletes a keyspace without a `current` file, and all keyspaces if that is the one with their names | The files are checked before fjall opens them, and the store lists its keyspaces |
| It does not compare a version file with its checksum | We do |
| It cuts a journal at the first malformed entry, also a sealed one, and the sequence number of a batch has no checksum | Each batch writes its number to a ring of 262,144 rows, and the newest synced number is kept outside the database |
| A failed compaction poisons the store without a cause | The monitor probes the disk and then reads the store, to tell a full disk from a corrupt table |
| Marshal panics on an unreadable entry, and never refetches one below its processed height | A wrapper reports both. A manifest holds the pruned index |
| The archive's recovery cuts the newest section at its first corrupt value | What it cuts is kept in `log-v1/truncated/` unless the log proves complete |

I had assumed that a flipped bit in the log costs one entry. The test that damages all four logs showed otherwise: after a restart
every validator had lost entries 6 to 299, before anything was set aside. Putting such a tail back is still manual work.

The first version left the log's checksums to the scan. In the sweep a validator with a flipped bit in an older section was then ready for
5 s, which is long enough to damage the next one. A start now reads the newest 16 MiB.

## Evidence

A sweep on devnets of two rollups killed one validator, operator or verifier, damaged one file, and started it. It covered each kind of
file with a flipped bit, a zeroed block, a truncation, a deletion and an older version, and also deleted subdirectories and
file-by-file copies. A case passed if the same process became ready, returned its first 30 blocks and their receipts unchanged (with
retention, only a balance), and stayed so for 6 s (with retention, 1 s). It ran before the last two changes above.

| Network | Cases | No effect | Repaired in place | Set aside and rebuilt | Exit, hang or wrong answer |
|---|---|---|---|---|---|
| Keeps everything | 345 | 159 | 43 | 143 | 0 |
| `retention_ms = 6000`, fewer kinds of file | 79 | 21 | 14 | 44 | 0 |

A quarter of the same sweep on release 0.4.0 gave 31 exits, 4 ready nodes with failing queries and 1 hang in 71 cases.

The four networks of the first row passed an audit afterwards, no other node reported damage, and none saw a conflicting vote. Most nodes
were ready again within 2 s, on a loaded machine and with only minutes of history. The stores were too small to have flushed a table, so
only the runtime's tests cover tables, and nothing covers a sealed journal.

With two validators, a verifier and an operator on full tmpfs mounts for 28 s, the log halted, and the three that tried to write named the
disk in `/ready`. All nodes were ready 5 s after the space returned; both validators had restarted themselves. Five nodes
without a free descriptor for 35 s also recovered. Nothing was set aside in either run.

## Search for other refused resources

| Searched | Found |
|---|---|
| Every `Directory`, `File` and store call | They all report now. The log retried only writes and only on a full disk, and panicked when it could not open, list, remove or resize a file |
| Failed syncs | The segment log stayed failed for good, and the log's archive aborted. Both now restart |
| The limit on file sizes | `SIGXFSZ` killed the process without a message. It is handled, which also lets a test refuse writes without privileges |
| The peer, RPC and metrics listeners | Each already retries a failed `accept` (read, not tested) |
| Threads and memory | A refusal is an error at the start, and later a panic or an abort with its cause (read, not tested) |
| Repair of batches | Any transient error made a node that keeps everything skip the batches below its snapshots. That now takes four failures at one height |

## What remains

- Damage in old files is found only by a read or the scan, so it can reach several copies first.
- Certificates that are cut from an older section of the log go unnoticed, because entries may lack one anyway.
- A vote mark of release 0.4.0 has no checksum until its first start on this release.
