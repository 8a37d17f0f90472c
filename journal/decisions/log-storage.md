# The consensus journal lives in memory, behind a write-ahead log

## Problem

With one file for each of the library's blobs (commit `05d65da`), `strace` counted 17 syncs per block and validator:

| Syncs per block | What |
|---|---|
| 4.0 | The vote journal |
| 2.7 | The directory: the journal creates and deletes a file for every view |
| 6.3 | Marshal's caches of blocks, notarizations and finalizations, each a key file and a value file |
| 4.0 | The archive of committed blocks and certificates, off the critical path |

Five of the journal's syncs are in series on each block's path (the leader's vote, then a follower's four). All of them
append, so each waits for a commit of the ext4 journal, on a disk that also takes every batch and all history.

## Options

1. One file for each blob.
2. Keep the journal and the caches in memory, and log their changes to files that are overwritten in place. A sync then
   changes no metadata, concurrent syncs merge, and creating or deleting a blob is one more record. Two files take
   turns, each starting with an image of the state, which also makes a failed sync on a full disk recoverable.
3. Not built: let the journal's syncs return at once and hold back only the outgoing votes. It would remove two of the
   five serial syncs, but a node's own vote also leaves inside certificates, so we would be taking over the library's main
   safety rule for the sake of about 2 ms.

`log_latency disk`: four validators, 300 empty blocks, ms from a block's timestamp until a follower has verified it
(mean / p99), alternating:

| Machine | Run | Files | Write-ahead log |
|---|---|---|---|
| Idle 8-core VM | 1 | 9.3 / 14 | 8.8 / 17 |
| | 2 | 10.5 / 17 | 8.1 / 11 |
| | 3 | 8.9 / 12 | 7.8 / 10 |
| The same, beside a writer that syncs 8 MB and sleeps 100 ms | 1 | 10.2 / 18 | 8.1 / 14 |
| | 2 | 10.0 / 17 | 8.7 / 15 |
| | 3 | 9.3 / 17 | 7.8 / 14 |
| 32 cores busy with builds (load average 130 to 170) | 1 | 19.1 / 34 | 15.1 / 27 |
| | 2 | 18.4 / 33 | 13.9 / 27 |
| | 3 | 17.8 / 33 | 13.0 / 22 |

On the idle VM, CPU for a run fell from 9.5 to 8.6 s (means of three): about 0.13 cores for each validator.

## Decision

Option 2 (commit `e75017a`). The gain is 1.3 ms on an idle machine and 4.4 ms on a busy one, which is less than we
guessed from the count of syncs. Even so it matters most on the busy machine, where a delivery has to be
ordered, executed and attested in what remains of the 50 ms after a header arrives. The rest of the round is thread
wake-ups and signatures. In a profile of a whole validator at 3,000 tx/s, 45% of the samples were in the kernel, led by
context switches.

The cost is 300 lines of our own on the path that guards against double votes. A record that is damaged after its sync
looks like an older journal, which the vote mark catches ([validator-rejoin.md](validator-rejoin.md)).

## Large blocks

At 1,000,000 tx/s on VMs, the log paused about every 6.5 s, once for 1.3 s. I first blamed the full links of three validators.
But the fourth had the same pauses, and each coincided with 40 to 50 MB of extra writes: the image of marshal's block cache,
which was written whenever the file had doubled, however full the cache was.

The cache is pruned in sections of 16 views, which are part of its stored format. So the image is now written when the file holds
twice the *current* state, which first happens just after a section is pruned, and less is kept at that moment. Sizes of the images
in MB, over 400 simulated blocks of 700 kB:

| Variant | Mean | Largest | Total |
|---|---|---|---|
| Before | 17.6 | 25.9 | 264 |
| Only the new timing | 13.7 | 14.7 | 178 |
| Only a retention of 1 view instead of 16 | 8.8 | 14.7 | 230 |
| Both | 3.4 | 3.5 | 89 |
| Both, with one validator down | 6.4 | 9.8 | 117 |
| The same, acknowledging 4 entries at a time instead of 16 | 4.1 | 4.2 | 140 |

The last change gains nothing while no view is skipped, because acknowledgements and sections then stay aligned. Writing the
image in the background would remove the pause entirely, but adds a second writer to the code that guards the votes.
