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
   **A ready storage node** holds every snapshot of the table, the batches of all inputs after each origin, and the unexpired unordered batches. After a start it also waits until every signal that it may have sent has expired.
8. **Pruning** deletes only what is unpinned, and below both the floor and the node's own `retention_ms`. Without `retention_ms` a node deletes nothing. A rebuilt node also copies what its settings
   would have kept below the floor, as far as peers supply it, but that is no promise of the protocol.
9. **The header after each multiple of 256** has the hash of the settlement snapshot there, so one peer suffices to rebuild a validator.
10. **Activation.** Until the floor first moves, no node prunes, and the snapshots of earlier releases stay. The first move waits until every chain with a block committed before version 4 has a snapshot at or below it,
    because its earlier inputs may be gone. Until then a rebuilt node starts where f+1 validators have pruned, as before.
11. **Storage members.** A pending member signals readiness only while rule 7 holds for it. Former members' signals do not count. A snapshot that is recorded just before a handover keeps a correct holder, for the same reason as a batch.
