# One consensus engine for each validator epoch

## Problem

The log had one endless simplex epoch, so the validators of the genesis were fixed for ever, and one leaked key used up the fault tolerance for good.
A change had to cost at most 200 ms between blocks, and must not let a restarted, wiped or restored validator vote twice. The rules that approve a
change are in [membership-rules.md](membership-rules.md).

A model's earlier trial ran one engine for each epoch of 48 entries on the log's adapters, without settlement, restarts or a rejoin guard. In the simulator
its gap was 50 ms in one region and 83 to 133 ms across three. It also found what the library requires: a message of another epoch gets its sender blocked,
marshal needs the keys of every epoch that it backfills and panics on a floor without them, and our adapter could not stop an engine's tasks.

## Where an epoch ends

Marshal's `Epocher` sees only a height. The trial's author concluded that a boundary cannot depend on the last entry's own header, and advised epochs of
fixed length, or a boundary announced a section ahead.

| Option | Verdict |
|---|---|
| Fixed length | A handover every 51 s for ever, and a record of each for light clients |
| Announced ahead, in a committed entry | If nothing is finalized during the lead, the engine reaches a boundary that it does not know. It must either grow past it, or halt |
| **The last entry's header names the next epoch** | Chosen, although it was thought impossible |

The conclusion was wrong because the library has two users of an `Epocher`, and they need not share one. Marshal asks only about heights at or below
a verified finalization, whose epochs the handovers prove. The engine's wrapper uses its own for one thing, to propose the last block again until it is finalized. That one
may be a guess: it is the index of the last block that this validator has judged, if that block ends the epoch. A wrong guess costs a view. Safety does
not depend on it, because the adapter refuses any child of a last entry, by the parent's own header. After a restart the guess is lost, and each validator
regains it when it leads. Tests cover a last entry that stays unfinalized across a restart of all, and one on an abandoned branch.

Votes and certificates already start with their epoch, so the transport routes by peeking at it, and messages of epoch 0 keep their bytes. It keeps each peer's
newest 128 messages of a later epoch, since the first leader can be a moment ahead. Such a message also makes the node ask its sender for handovers.

## Never voting twice

The rejoin guard ([validator-rejoin.md](validator-rejoin.md)) takes round trips and at least 250 ms, so it cannot run at each boundary. But a process that knows
only epoch e may be a restored copy of one that has voted in e+1.

| Option | Verdict |
|---|---|
| A new epoch has an empty journal, so start it at once | A validator that is wiped just after its first vote votes in view 1 again |
| Ask the next epoch's validators beforehand | "I have not started it" proves nothing: the key may have seen the last finalization before they did |
| **Prove once for each process that its epoch was still open after it started** | Chosen |

The node asks a quorum for their highest certified view H. A finalization of the last entry that existed at the start has a view of at most H, and every later
finalization is of that same entry. So one at or above H of any other entry shows that no later epoch had begun. From then on the process enters each epoch without a query.
Otherwise it runs the whole guard in the new epoch, whose peers refuse questions about any other. A new validator makes the same proof while it follows, then writes
a vote mark, and only then signals readiness. So a set of new keys survives a power loss at its first view.

- The mark holds one epoch. A later one forbids voting, and an earlier one means "no votes here", unless the key was itself still rejoining.
- In epoch 0, "no peer has a certificate" means a new network, and the node votes. That hole would have opened at every boundary. In later epochs a node without a mark
  waits for a finalization past the margin, and a survivor without a certificate counts for a forced rejoin.
- A journal is removed once its engine's tasks have ended. After 205 epochs the vote journal and marshal's caches are within a factor of three of their size after 5.

## The gap, and two wrong guesses

The first run on real processes, at 600 tx/s on a heavily loaded machine, had gaps of **124, 181, 50 and 1,219 ms**, where the simulator had less than 100.

1. Validators entered an epoch up to 230 ms apart. The ledger's light client shares the table of epochs, and often added the handover first. Consensus then found nothing new,
   sent no signal, and was woken by a poll.
2. I had let the first view wait for a sync of the file of handovers, expecting a few milliseconds. A file that grows waits for the file system's journal, and so for
   other processes' writes ([log-storage.md](log-storage.md)). That is my explanation of the 1,219 ms; I did not trace it. Now the record goes into the vote journal, where the first vote's sync
   covers it, and the file is written in the background. The vote mark is padded so that its new format does not grow it.

I fixed both at once, so I have no figure for each. A dead first leader would cost a leader timeout, because a new engine has not seen who is active; a first leader without a
connection is now skipped after one block time.

`STORAGE=separate scripts/replace-validators.sh DIR --rate-scale 0.33 --set wallets.count=400000`: 9,900 tx/s on 40 rollups, four replacements 8 s apart, one run, at raised priority on a
loaded machine. Each new validator started with only its key, and each old one was stopped. The audit was clean.

| | Before | During the replacements |
|---|---|---|
| Cross-rollup p99 | 572 ms | 578 ms |
| Between the timestamps of the blocks around a handover | | 50 ms, all four |
| Between their commits, on each validator | | 44 to 56 ms |

## Evidence

- The log's tests compare every vote with the key's earlier ones. They cut the power of all eight replicas at 95 points, 200 µs apart, around handovers to wholly new sets. 150 seeds of six
  handovers with a random kill, power loss, wipe or restored disk gave no conflict and no halt.
- 48 seeds of the whole network replaced every validator: 239 handovers, of which a reorg dropped the header of 107, and 107 had a crash within two blocks. All passed.
  A planted bug, in which a reorg undoes the handover, failed all of six seeds.
- That bug also exposed one in the scenario. It was not reported by the check that I had written for it, and I then saw that the loop that waits for a handover took every failed check
  for a timeout. The 151 seeds that had passed before the fix are therefore weak evidence, and are not counted above. The planted bug has not been run since the fix.
- [A model's review](review-of-validator-epochs.md) found a halt that none of these had: a handover with the signals of nodes that had since died.

## What remains

- A quorum of retired keys can deceive a node that does not know their handover, and sign other entries for their own epoch.
- A validator restored from an image of its whole machine is detected only by its peers' records of its votes, as before.
- The restart of a halted log by certificate is not built. The trial's author enumerated the proposal: 2f+1 keys alone drop a final block in 6 of 55 cases with four validators and no liar.
