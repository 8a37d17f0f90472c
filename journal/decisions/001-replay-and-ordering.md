# Replay and ordering: one counter per channel

## Problem

Lanvale sends 2,400 messages/s over 1,560 channels, which is 207 million a day. Each may run once, and each channel
runs in nonce order. A token launch must not make the "already consumed?" lookup slower. The facts on other stacks come
from a survey of their specifications and source made in January 2027; we ran none of them for this entry. The sizes
are arithmetic, not measurements.

## What production stacks do

| Replay guard | Used by | Order | Cost at our load |
|---|---|---|---|
| A stored hash or receipt for every message | OP Stack interop, Hyperlane, Avalanche ICM, IBC v2, CCIP 2.0, ZKsync | none | 6.6 GB of keys a day, and a random read per message |
| A bitmap over leaf indexes | Arbitrum's outbox, AggLayer, CCIP 1.6 | none, or optional per sender | 26 MB a day; unsafe as soon as one leaf verifies at two indexes |
| A sparse nullifier tree | AggLayer's pessimistic proof | none | 64 hashes per message |
| A lazy counter plus pending hashes | LayerZero v2 | gapless verification, free execution order | catching up walks the backlog |
| A counter alone | ordered IBC, Polkadot HRMP | strict | 8 bytes per channel |

IBC v2 and CCIP 2.0 both dropped ordering in their redesigns. The price of order is that one stuck message holds up
every later one.

## Decision

We have to pay for order anyway, so we take its reward: the consumed set is one integer per channel, 12.5 KB for the
whole network, whatever the history. That leaves making the head of a channel impossible to block:

- Success, revert and expiry all advance the counter. OP, Hyperlane and LayerZero revert the relay and allow a retry;
  under strict order, one reverting shop would stop a rollup's whole channel. CCIP parks the failure for a later retry,
  which lets effects land out of order and race the refund.
- The source refuses what the destination could not take, before it debits anything.
- The sender fixes the gas limit inside the hashed message. A relayer has no parameter that influences the outcome.

Each channel has its own mountain range, with the nonce as leaf index, instead of one tree per chain as in AggLayer
and Hyperlane. A delivery is then always one contiguous range. For 200,000 messages at 10 million leaves, a path per
message is 154 MB of proofs, and a proof per 256 messages is 1.2 MB. The nonce is inside the leaf too, so no message
has a second identity.

## An addition to the starting design

The starting design committed only to outbound queues. A relayer would then have had to believe some rollup node about
the destination's counter, and a lying operator could have told it that a channel was drained. The record under the
outbox root therefore holds the two inbound counters as well. They cost 16 bytes per peer, and a path of 11 hashes in
each block that consumes from that peer. Relayers, batchers and wallets check consumption with the proof code that they
already have.
