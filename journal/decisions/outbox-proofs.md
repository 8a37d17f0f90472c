# Outbox proofs and the consumed set

## Problem

A delivery's proof is its only authorization. The bridge failures that began in a proof verifier have three shapes: a
default value that counts as a root (Nomad), input that the verifier never hashes (IAVL range proofs), and one leaf that
verifies at several positions (Polygon Plasma). Batchers must also cut a delivery down to the entries that are new and
that fit a batch, without access to the producer's store.

## Options

| Option | For | Against |
|---|---|---|
| `commonware-storage` mountain range | A library | Marked alpha in the release that consensus pins, and its verifier's signature changes two releases later. Its root would be a consensus format that we do not control |
| `ckb-merkle-mountain-range` | Small | Takes leaf positions from the caller, drops duplicates silently, and does not bind the size |
| Our own, in the shape of RFC 6962 | About 200 lines. A proof is a bare list of hashes. Narrowing is the verifier plus a visitor. Receipt roots reuse it | Ours to get right |

Only the third was built. Speed played no part.

## Decision

- The verifier derives the proof's shape from the committed leaf count and the range, and must use every node.
- The root hashes the leaf count. A queue's head already carries the count, but a receipt proof brings its own.
- Empty structures have the zero root. That looks like Nomad's mistake and is its reverse: nothing is trusted for being
  zero, and a proof would need a SHA-256 preimage of zero to end there.
- Checking is two steps with two types. `ProvenDelivery` does all hashing without state, in parallel, before ordering.
  Only comparing it with a finalized header gives the `VerifiedDelivery` that can be consumed.

One test flips every bit of an encoded delivery and expects each to be refused. That is a stronger statement than a list of
altered fields, and it stays true when a field is added.

## Cost of history

The consumed set is one counter per queue, so its cost cannot depend on history. A channel's whole state is its counters
and one peak per set bit of each leaf count: under 576 bytes at 65,535 messages (tested), and at most 26 peaks a queue below
100 million. A proof of 100 leaves reads at most `2 log2(n) + 8` nodes (tested up to 2^62 leaves). Times on disk are in
`outbox-storage.md`.

## The delivery pool

Submitting a delivery is free, so the pool decides what may use block space. The first sketch inferred the consumed count
from what relayers submitted. One valid range far ahead would then have made every honest range look consumed. The pool
therefore hands out nothing for a queue until its owner has read the count from the consumer's proved channel record. That
costs one round trip on a queue's first use, inside the finality wait.
