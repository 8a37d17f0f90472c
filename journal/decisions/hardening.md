# Hardening: released data, corruption and lying peers

[final-review.md](final-review.md) and the first release left a list of known weaknesses. This entry covers those that
were then fixed. None of the changes aims at speed, and none was timed on real machines. The rejoin guard is in
[validator-rejoin.md](validator-rejoin.md).

## Released data must keep opening

Every format had a version, but no test opened files that an older binary had written.

| Option | Verdict |
|---|---|
| Golden bytes for each type | Misses what lies between types: file names, key layouts, fjall's and commonware's own formats, and hashes that execution must reproduce |
| Build the old commit in the test | Minutes of compilation, and it needs the git history and the old dependencies |
| **An archive of a whole network that the released binary ran, with its recorded RPC answers** | Chosen. The test starts the current binary on it, and takes 10 s |

The archive has 5 MB with gzip and 779 KB with xz, whose window spans the replicas' nearly equal files. The test's
first alarm was a deliberate change of `mixHash`, so it now applies such changes to the recorded answers.

The test does not mix versions. That was checked once by hand: the 14 nodes of a 0.1.0 devnet were replaced one by one,
while old and new clients sent 91 payments, some of them forced. None failed, and the audits of both versions passed.

## Corruption

**A wrong answer.** A segment log treated any bad record in its last segment as a torn write, truncated there and reused
the offsets. The history's index still pointed at them. A later record of equal length passed its own checksum, so block 2
was served with the receipts of block 3. A segment file that was gone counted as pruned, which turned a finalized
receipt into null.

| Option | Verdict |
|---|---|
| Put the block number in each record | Changes the format, and still deletes the intact records after the bad one |
| Check `receipts_root` on each read | Hashes every receipt on every read, and also still deletes them |
| **The owner passes its last synced location to `open`, which truncates only after it** | Chosen. The history stores it in the batch that it writes anyway. Released data gets it at its first sync |

The first two versions of the test damaged block 1, and did not produce the wrong answer without the fix, probably
because its record compresses to another length. Damaging block 2 does.

**Scanning.** Batches are read only in a recovery, which is too late to learn that the copies are bad. Each segment log is
now reread at up to 16 MiB/s, with an hour between passes. Storage nodes fetch a replacement. The history and the base
archive only raise an alert: repairing them in place would duplicate the rebuild from an empty disk.

## Unbounded input

| Defect | Fix |
|---|---|
| Each of 65,536 unknown method ids got a metric series and a send queue | All are refused under id 0. It has no test of its own |
| One host could hold all 256 connections of unregistered peers | At the limit, a connection of the host that has the most is evicted. A fixed limit per host would also hit a NAT while the node is idle |
| Unregistered peers shared 4,096 requests of up to 16 MiB each | Each connection is guaranteed 16, and a request counts once per 128 KiB |
| 64 MiB of `signer_hints` decoded to 1 GiB | The list is bounded while it is decoded |

Borsh has no hook for an allocation budget, so the other wire types were read one by one. They grow about 8 times at most.

## Lying and partitioned nodes

**A forced item that is paid for and omitted.** Validators now check, before they vote, that each paid `forceInclude` has
its item and gas. A new execution rule would have changed how the released log replays.

**Empty batches that declare much gas.** The first idea was that storage nodes compare the declared gas with the items.
That achieves nothing, since a junk transaction can declare gas too. The leader now shares a rollup's capacity among
the batchers, so a liar uses only its share.

**A healed partition ended the new leader's epoch.** The returning sequencer's watchdog had voted and asked for slots
throughout the partition, and all of it arrived at once. It is now paced. After a simulated partition of 10 s:

| | Votes | `RequestSlots` | `ShareSlot` from the leader |
|---|---|---|---|
| Before | 57 | 124 | 7,150 |
| After | 0 | 4 | 458 |

The simulation charges no CPU time, and did not reproduce the lost epoch. So this burst is only the probable cause.

**Found on the way.**

- One validator that never marked an update as the head kept a starting follower unready for ever.
- A backup relayer took over after 350 to 550 ms, depending on when in its cycle the primary died, because it awaited
  the newest entries of a queue. It now awaits the oldest, and takes 350 ms.

Removing the fix made its test fail for the history, the scan, the restored vote mark, the forced rejoin's lower bound, the
paid item, the sharing of capacity and the follower.

## The scripts

Neither had run from start to end before. Both passed at 4b6a0c9.

- `scripts/fuzz.sh` tried 3.2 million inputs in 3 minutes on two cores. One property had to be corrected first: it demanded
  a canonical encoding of an LZ4-compressed message.
- `scripts/planted-bugs.sh` found all five bugs. Of 100 seeds, 4 failed with the unfinalized root, 9 with the skipped nonce
  check, 23 with the return paid twice, 16 with the verifier counted twice and 73 with the losing slot.

## A regression that review missed

To keep its other rollups' blocks when one is added, a node started a second feed from a checkpoint at its finalized height
(9f3c713). Such a checkpoint has only the records that its block changed, unlike the latest one. A rollup that was idle at
that height never left "loading". Review and the tests passed it, and one simulation seed in 400 found it (4300125 at
0500196). [final-review.md](final-review.md#the-base-feed) has the fix.
