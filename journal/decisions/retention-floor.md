# One retention floor, and certified snapshots

**Problem.** Validators, storage nodes and rollup nodes each pruned by a local setting, and each inferred from its peers what was safe to delete and what it
had to copy. Snapshots and retention caused 32 of the 44 known losses, and 26 of their 56 fixes followed an earlier fix. A frozen rollup with one uncommitted
input stopped all pruning, and two attempts to fix that [lost the input](../bugs/KNOWN-9-disks.md).

**Decision.** Rules version 4 records the facts that nodes used to infer.

## Rules

1. **Policy.** The registry has a `HistoryPolicy`: a retention, or none, a snapshot interval, and the archivers with their threshold. `SetHistoryPolicy` changes it at once. The interval is rounded up to a multiple of 256 blocks.
2. **A snapshot** of a chain, the ledger included, belongs to a finalized base height H that is a multiple of the interval. It holds the state of the block that the chain's record at H commits,
   and the queue entries that the consumers' records at H do not prove consumed. Its bytes are a function of H, and one manifest hash names them. It holds no input.
3. **Certification.** A storage node that has verified a snapshot and synced it repeats a signed `HistorySignal` with its finalized height. A block records the snapshot with signals of a quorum of the
   current members of the chain's storage group (group 0 for the ledger), none below the lowest valid anchor. A snapshot must be newer than the chain's last one. A frozen chain can get one.
4. **The table.** Settlement keeps a `HistoryTable`: the floor, and for each chain its newest snapshot and the last one of each floor step. A step is about an eighth of the retention, in whole intervals. Without a retention only
   the newest stays. Every header has the floor and the table's hash.
5. **The floor** is the highest multiple of the step that is at least one retention, and one interval, below the finalized height. It never falls, and skips the heights before the retention was introduced. It waits for no chain,
   but does not pass the height that the threshold of archivers have signalled. A later signal can be lower, which stops the floor.
6. **A chain's origin** is its newest snapshot at or below the floor, or else its genesis. The chain **pins** its inputs after the origin's block, wherever they are, with their batches and the headers that they can cite.
   Normally those below the floor are the few that were uncommitted there. A stopped or frozen chain pins at most one step of committed inputs and its capped uncommitted ones. Its input hash proves them, so any peer can supply them.
7. **A ready validator** holds the settlement snapshot at the floor, every block above it, the pinned inputs, and the headers that those and later inputs can cite.
   **A ready storage node** holds every snapshot of the table (once it has, a new one within an interval), the batches of all inputs after each origin, and the unexpired unordered batches. After a start it also waits until every signal that it may have sent has expired.
8. **Pruning** deletes only what is unpinned, and below both the floor and the node's own `retention_ms`. Without `retention_ms` a node deletes nothing. A rebuilt node also copies what its settings
   would have kept below the floor, as far as peers supply it, but that is no promise of the protocol.
9. **The header after each multiple of 256** has the hash of the settlement snapshot there, so one peer suffices to rebuild a validator.
10. **Activation.** Until the floor first moves, no node prunes, and the snapshots of earlier releases stay. The first move waits until every chain with a block committed before version 4 has a snapshot at or below it,
    because its earlier inputs may be gone. Governors and f+1 validators can waive that for a frozen rollup, with `AbandonHistory`. Until then a rebuilt node starts where f+1 validators have pruned, as before.
11. **Storage members.** A pending member signals readiness only while rule 7 holds for it. Former members' signals do not count. A snapshot that is recorded just before a handover keeps a correct holder, for the same reason as a batch.

## Options

A model's review proposed certificates and a floor, and a second analysis corrected it in eight points. Both came from reading. Where the rules above differ from them, this is why.

| Question | Rejected | Chosen |
|---|---|---|
| Where a stopped chain's uncommitted inputs live | In its snapshot. A chain whose verifiers are gone has nobody to make one, and forced items can keep arriving for years, each needing a new certificate. As a range of the log: those items make the range unbounded, and [two attempts](../bugs/KNOWN-9-disks.md) failed | In rows of the validators. The input hash already proves them, so they need no certificate, and the floor depends on time alone. Busy chains have a few such inputs at every floor, so the path runs all the time |
| What defines the floor | The oldest of the chains' snapshots. One stopped chain would hold it | Time and the archive. Each chain has its own origin |
| Which snapshots settlement lists | All above the floor. A week of ten-minute snapshots of 41 chains is 41,000 entries of 50 bytes, in every stored settlement state. Only the origin and one candidate: disks would hold up to two retentions | One for each eighth of the retention: about 10 for each chain, 20 kB in all |
| Where the list is proved | In the registry, whose every version is broadcast and stored forever. In each chain's record, which every delivery and both light clients decode | A hash in the header, 42 bytes with the floor |
| The certificate | A quorum's signatures without expiry, which anyone posts. Three signers can then be rebuilt in turn before it is posted, and settlement records a snapshot that nobody holds | Signals that expire with the lowest anchor. That height never falls, not even in a reorg or a stall of finality |
| The archive's gate | A local one on each node. A rebuilt node starts at the floor, so rebuilding all of them during an archive's outage would lose what it had not exported | The archivers' signals hold the floor itself |
| The header's hash of the settlement state | In every header, which costs an encoding of the state for each block | After each 256th block. The hash is kept with that block's state, so a reorg's new child has it too |
| Finding an input by its number | An index row for each block of each chain, 800 a second at the reference load | A binary search of the stored settlement states: 16 reads for a week |
| Pruning before the activation | Keeping the old inference beside the new rules | A pause, with an alert and a check of the disk |

The table's figures are calculated, not measured.

## Attempts to break the rules

**A model.** `settlement/src/history/model.rs` has one chain, two inputs, two snapshot heights, three correct nodes and one that signs everything and stores nothing. It uses the real table.
Nodes prune at once, and are rebuilt in any order, on a new and on an upgraded network. None of its 430,750 states lacks anything above the floor. Each of six rules was then removed, and each removal loses data:

| Without | Shortest loss |
|---|---|
| Pins | An uncommitted input, at the first floor |
| Pins from the origin, instead of the newest snapshot | An input that the replay from the floor needs |
| Pins, or older snapshots, in readiness | The same, after two rebuilds |
| The wait for signals to expire | A snapshot is recorded after both correct signers have lost it |
| The wait for an upgraded chain's first snapshot | The old snapshot is deleted while the inputs before it are already gone |

**The simulator** runs the real nodes through every order of rebuilds, with a frozen rollup and lying sources. All 120 orders passed at the first attempt, with 323 pinned inputs, 54,000 altered responses and 40 upgraded networks.
A seed takes about 33 CPU-seconds in a build with little optimization. Two planted bugs, one in which validators pin no input and one in which storage nodes pin no batch, each failed both of two seeds:
a rebuilt node never became ready.

## Failures and wrong guesses

- The first model let nodes copy and prune each item in a step of its own, with three heights. It was stopped after ten minutes and 14 GB. Pruning at once and copying only at readiness are the worst cases, so those steps went. Three heights
  still exceed 3 million states, so the search now has a bound, and two heights.
- The archive's gate was first designed as a local one.
- Two ported tests of a halted log failed, because a validator now prunes as soon as the log resumes. The old ones had kept pruning still by accident: a restarted validator had no mock storage node to ask.
- A second planted bug, which dropped a chain's origin from the table, was discarded by reading. The chain then pins everything from its genesis, which costs disk and loses nothing.
- A storage node that the floor overtook while it was catching up could stay ready on the pins of an older floor. Found by reading.
- A model's review found that a rollup whose committed state nobody can produce would hold an upgraded network's first floor forever. Taking its old snapshots as its origin was rejected by reading: their block numbers are
  the word of the same verifiers, so the inputs after them may be gone, and validators could never complete their pins. Passing it unasked would lose a rollup that has only lost its nodes. So that is an explicit change.
- Readiness first needed every certified snapshot at all times. The slowest member then turned unready at each certificate, until its own transfer ended. The model's running nodes never copy anything, so only a rebuilt node needs
  that rule. The others now have one interval.
- A simulated latency test with one seed failed on the new code: its p99 was 1,060 ms, against a limit of 1,050. Over twelve seeds the mean was 893 ms, and 895 ms before, so the added tasks had only changed that seed's schedule. The test now takes a median of five seeds, with lower limits.

## Costs and limits

- A storage node is ready about 3 s later after each start, once the network has snapshots.
- A chain that commits but never gets a snapshot pins all its inputs and batches. Its batches are rewritten once in each retention.
- Readiness below the floor is weaker than before: a storage node no longer waits for a silent peer that may hold the last copy. That wait was STUCK-87.
- The trust in f+1 listed snapshots, and the replay that supports it, remain for networks without a floor. So does a validator's wait for every peer if it has no `retention_ms`.
