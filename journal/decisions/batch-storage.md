# Batches in segment files, pruned below k snapshots

## Problem

A certificate is on the path of every transaction, and promises that 2f+1 disks hold the batch. At the reference load a
node takes a few thousand batches a second, most of them a few hundred bytes. Memory and restart time must not grow with
history, and deletion must never remove what a rebuild needs, although a storage node can execute nothing.

## Where the bytes go

| Option | For | Against |
|---|---|---|
| Values in the key-value store | No code | Compaction rewrites each byte several times, and each sync contends with the validator in the same process |
| Segment files, index in memory | One write and one sync per upload | About 50 bytes per batch for ever, and a restart scans everything |
| Segment files; only the newest are indexed in memory | The same write path; a restart scans one or two segments | Two places to look |

Only the third was built. Uploads that wait together share one append and one sync. On an 8-core VM at 4,500 tx/s over
40 rollups, each node made about 2,570 syncs in a 21 s run, of 3.1 to 3.4 ms each. The whole certificate stage took 3.9 ms
at 30,000 tx/s on a quiet 32-core machine.

The stored index is keyed by digest and segment. With the digest alone, a lying batcher could upload an ordered batch again
with an early expiry, and the deletion of that copy would hide the real one. A manifest's expiry is bounded for the
opposite reason: a distant one would keep its segment for ever.

## When a snapshot may replace batches

A storage node cannot check a snapshot against a state root: it has no allocation file and no executor.

1. **k verifiers sign one snapshot hash.** One copy is stored, but the verifiers must produce identical bytes at the same
   block. A snapshot holds the messages that other chains have not consumed, which each verifier learns at its own time.
2. **Keep the newest snapshot of each verifier, and prune below the k-th newest.** One of any k verifiers is correct, so a
   correct snapshot at or above that point exists. A rebuilding node tries them in turn against a finalized commitment.

Option 2 was built. It costs up to one copy per verifier; chunks are stored by hash, so equal ones are shared. A node
prunes only by the snapshots on its own disk, so it never relies on what a peer claims to hold.

An idle rollup would hold back every shared segment and the base log, because its snapshot's height never moves. So a
snapshot that includes the rollup's last input counts as being at the current height.

The rule trusts that a correct verifier's snapshot is correct. A torn read of the key-value store (fixed in `e9cefcb`)
broke that on every verifier alike: importers refused the snapshots, but storage would have pruned below them. Only a
storage node that imports each snapshot would catch such a defect.

## Limits

- An unordered batch is deleted with its segment, not at its expiry. Without a retention setting it stays.
- A corrupt record is reported as absent, so readers use another node. Nothing scrubs the disk or restores that copy.
