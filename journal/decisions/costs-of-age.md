# A start reads the newest data, and a scan reads the rest

## Problem

A model's fault search on 639ee01 found seven costs that grow with a node's age. A search of every role found the others.

| Cost | Found by |
|---|---|
| A start read all data before the node was ready: 78 s for each day of an idle validator's age | 400,000 real blocks |
| The "hourly" scan needed 20 hours for 1,050 GiB, and began anew after each restart | Arithmetic |
| The log kept every entry's digest in memory, and read every slot at a start: 338 MiB and 31 s after a week | Synthetic files |
| Each new or deleted segment rewrote a manifest of all of them, 2.25 MB after a week | Synthetic files |
| Storage decoded every segment's summary each second, at each start, and for each peer that started | Reading |
| Setting a retention deleted all old base blocks in one batch, and all old sections while consensus waited | A real run; reading |
| fjall stopped deleting its journals: 1,104 MiB against a limit of 128 | A real run |
| A rebuilt validator needed 30 minutes for each day of age, against a documented one to four | A real run |
| The history read every segment's rows at each pruning, copied the list of segments after each sync, and kept every index run open | Reading |
| A start during a catch-up read every entry that was not applied yet | This work's benchmark |
| The release log, and the headers from before a snapshot, were pruned in one batch | Reading |

Sequencers and relayers store nothing. I read the maps and queues of those, of the replica and of the RPC server's indexes for a missing removal, and found none.

## Readiness before the scan

The full scan at a start was the fix of [KNOWN-1](../bugs/KNOWN-1-ready-with-old-damage.md): an operator who rebuilds nodes in turn could give up the last good copy.

| Option | Verdict |
|---|---|
| Keep it, and read faster | 30 days are 25 TB, or hours at any speed |
| No check at a start | A node with minutes of data would be ready with damage, for no gain |
| Read 32 MiB of each kind, newest first | Chosen. It is constant, and every existing damage test passes with its assertions unchanged |
| Raise the rate with the size, for a fixed period | The periodic work would grow with age. The rate stays, and the documents state the period that follows |

So old damage can again be unknown on a ready node. A rebuilt node verifies what it fetches and stays unready while anything is missing, so
a loss still needs the same record damaged on every remaining peer. A metric tells an operator when a pass has covered a restored directory.

I checked what each reader did with damage that only the start used to find:

| Reader | Result |
|---|---|
| A segment's record, a log entry, an index page, a chunk, the store | Each read checks its checksum |
| A deleted old segment | Opening it created an empty file. It is now reported as missing |
| A segment cut between two records | A read beyond the cut fails. The scan compares its length with the manifest |
| Votes | They depend on the vote journal and the vote mark, which a start still reads whole, and on entries, which are checked when read |
| More than 4,096 corrupt batches | Further reports were dropped until the next pass, now days away. The scan waits for the repair instead |

## Changes

| Data | Change |
|---|---|
| Segment manifest | Ranges of numbers, and the lengths of the newest 256 to 512 segments. Older lengths move to pages that only the scan reads. A change is still one atomic write, of at most 6 kB |
| Batch store | An index of segments by height serves pruning, 64 at a time, and peers' listings. A marker names a segment whose summary was removed, so a start need not search for it |
| Log archive | A checkpoint of ranges, written before a section is first changed. A start reads the 16 sections that were changed last, and only their digests stay in memory |
| Catch-up | Marshal asks for an entry without a certificate by its digest, which peers now lack for old ones. Four workers fetch ranges by index instead |
| Base archive | Pruning takes steps of 4,096 blocks, in commits of 1,024 rows |
| History | Pruning reads at most 512 segments that it keeps. Runs that are too large to merge are opened on demand |
| fjall's journals | Every keyspace gets a hidden row once three journals exist. In the test their number peaked at 3 instead of 12. Their limit is halved, because their replay is the largest part of a start |

A hidden row in every commit with a removal would be simpler, but would stretch each table to the end of the key range, and so cause compactions.

## Measurements

`cargo bench -p interlane-launcher --bench age -- DIRECTORY`, single runs on a machine at a load average of 80 to 280, from the page cache.
The synthetic entries are not applied, so 639ee01 reads them all before consensus starts. With applied ones it reads them afterwards, before it is ready.

Each cell gives 639ee01, and then this change. The old CPU time includes the start scan, which had not ended after 10 s in any row.

| Role | Age | Start, s | Peak memory, MiB | Open files | CPU in the next 10 s, s |
|---|---|---|---|---|---|
| Validator with storage | 1 hour | 0.52 → 0.13 | 92 → 121 | 179 → 74 | 2.7 → 0.8 |
| | 1 day | 15.3 → 0.22 | 218 → 126 | 220 → 76 | 3.7 → 0.9 |
| | 30 days | 519 → 2.6 | 2,282 → 137 | 228 → 78 | 7.1 → 0.8 |
| A verifier's history | 1 hour | 0.44 → 0.01 | 44 → 44 | 65 → 23 | 3.3 → 0.4 |
| | 1 day | 0.23 → 0.01 | 45 → 44 | 84 → 23 | 3.3 → 0.4 |
| | 30 days | 4.5 → 0.01 | 92 → 44 | 716 → 23 | 6.7 → 0.4 |

The validator's 2.6 s are mostly the replay of the store's journal, which held the 806,000 rows that the conversion had written. The conversion itself took 105 s, once.
These starts have no peers, so they end when consensus has started, not at readiness.

A real validator with 37,000 blocks was ready 0.6 s after a restart, against 3.1 s (one run each).

## Wrong guesses

- **Fetching ranges would make a rebuild much faster.** On loopback, 38,000 blocks took 15.2 s against 17.3 s, which is within the noise. A profile shows mostly the
  verification of certificates, half of it on the I/O thread. I suspect the storage service, which follows every block again, but did not confirm it. The documents now state the time.
- **My first test of the journals passed without the fix.** It removed a new key in each cycle, so fjall moved the tables without merging them, and kept the tombstones.
- **The checkpoint alone would make the log's start constant.** The benchmark showed 12 s for one day: the check for torn entries read everything that was not applied.

## What still grows

| Cost | Size |
|---|---|
| fjall opens each table of 64 MB at a start, and keeps its top index | 47 µs a table from the page cache, measured with 2,000 small ones. By arithmetic, 30 days have 5,600 tables on a validator and 25,000 on a verifier. Removing it needs headers and batch locations outside fjall |
| A search of the history reads each large run | One more run every 68 minutes |
| A rebuild without retention, and indexing the batches after a loss of the store | They read everything |
| Listing the batches of a corrupt segment reads the whole index | Once for each pass and corrupt segment |
| A start asks its peers again for each certificate that nobody has | None was missing in 36,917 blocks |
| Outbox entries from before a snapshot are pruned in one batch | As many as the node held before that snapshot |
