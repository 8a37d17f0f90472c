# Persistence, replay and snapshots of a rollup node

## Problem

A node must never lose or change what it reported as final, and must catch up before it answers. One process hosts up to
1,000 chains, any one of which can be far behind while the others are current.

## No sync before an answer

A finalized block is already durable elsewhere: its input is in the log, and its batches are on 2f+1 disks. So the node
publishes it from memory and writes all chains every 2 s: history first, then one atomic batch of state. The promise
is kept by readiness instead of by a sync. After a restart a chain answers only once it has matched the newest
finalized commitment. The test cuts the power of all four nodes at six points of the checkpoint interval, and checks
each node's first answer, not its eventual one.

Readiness measures the feed's lag on the monotonic clock against header timestamps. "Time since the last block" was the
first idea, and is wrong: a node that resumes after a pause receives old blocks quickly and would look current.

## One feed, or two

| Option | Weakness |
|---|---|
| One feed from the oldest chain's height | Either it buffers without bound, or the slowest chain delays all |
| One feed per chain, always | Certificate checks grow with the number of chains, idle ones included |
| One live feed, and a temporary feed for each chain that is behind | Chosen. At most 16 replay at once |

The live feed keeps each chain's inputs for one proof window and never waits for a chain. A chain that falls out of
that window takes the same path as after a restart, so that path is the only one.

## Checking a snapshot

1. Ask the validators for the commitment at the snapshot's block. Fails when they have pruned that height, which is
   exactly when a snapshot is needed.
2. Load it unchecked, replay, and compare with the next finalized commitment. Needs no old data, but runs the EVM on a
   state that a liar chose, and every later step must know that the state is on probation.
3. The snapshot carries its own finality proof and chain record. Chosen: it is checked from the genesis alone, before
   anything is written.

Two fields are not bound by the commitment. A wrong resume height breaks the input hash chain during replay, and the
node tries another source. The start of each outbox queue is more dangerous: a snapshot that omits undelivered messages
verifies perfectly. The receiver therefore asks each consumer for a proof of its counter. If a consumer is unreachable,
as when all rollup nodes were lost together, it first tries a full replay, and only then takes the snapshot that omits
the fewest unproved entries. Waiting for the proof instead would deadlock two chains that each wait for the other.

## Replay or snapshot

A snapshot has no old receipts, so replay is preferred. The first rule was to replay up to 4,000 blocks. That counts the
wrong thing: on the busiest rollup, 3,500 blocks held about 700,000 transactions, and a wiped verifier took 48 to 51 s
against a limit of 30. The work is not known in advance, so the node now starts to replay, checks its speed four times
within 6 s, and switches to a snapshot as soon as it is behind schedule. On a machine that other programs kept half
busy, two runs then took 26 s and 56 s; [catching-up-under-load.md](catching-up-under-load.md) has what replaced that rule.

## Two wrong answers found by the fault checks

- Seeded simulation: after a 10 s partition, a node was ready as soon as its feed had caught up, and answered from its
  old state for up to a second, because a commitment's age counted from when the node saw it. A chain that receives
  commitments through a stale feed now stays unready until it has matched them all.
- The check from clients' records: after enough wipes, no endpoint had the receipts of 80 finalized blocks, because
  each had skipped them by snapshot. Copying blocks from a peer cannot repair that, so without retention a node replays
  the gap in the background, one chain at a time and at most 5,000 receipts per second. It starts from the state that the
  snapshot replaced or, after a restart, from the genesis. Consumed outbox entries are not restored, so such a node
  cannot build proofs of messages that were delivered before its snapshot.

The first backfill had two bugs, both found by the same check. It wrote index postings without the index's random seed,
which only a regular sync stored, so after a kill `eth_getLogs` silently missed those blocks. And a replay stopped at the
last input, before the commitments that follow it, so some blocks lost their `stateRoot`. The test had restarted the node
before the backfill's first write, and on a disk that already had a seed. It now uses an empty disk and restarts later.
