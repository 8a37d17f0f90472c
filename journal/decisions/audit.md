# An audit that can disagree with the nodes

## Problem

Re-executing the log with the nodes' own code finds lying verifiers, but not a defect in that code: the audit would
reproduce it and pass. The per-asset totals in commitments satisfy P5 by construction, so they prove little too.

## Decision

There are two layers.

1. The replay compares every finalized commitment with its own result.
2. A model, which uses nothing from the `channel` crate and looks at no proof, remembers each message from the outbox
   leaf that sent it until its outcome. A consumed message must equal a remembered one, be next in order, and have been
   committed at or below the consuming block's anchor. Supply comes from the values written to the state trie, and escrow
   from the open messages.

Summing 24 million balances at each of 20 heights a second is out of reach. The audit sums each block's writes at every
height, and scans every trie once at the end to confirm those sums.

## A wrong first plan

The first plan was to feed the finalized blocks through `Settlement::apply`. That cannot work: the block that follows a
reorg names the dropped log entry, so the finalized chain alone does not replay. The audit follows the same verified feed as
any node instead. It therefore trusts the validators' quorum for signatures and caps, as the trust model does, and checks
again only what the promises rest on: one slot chain, finalized anchors, no future timestamps.

## Planted violations

Execution has no switch to misbehave. The tests produce a real history, replay it, alter the effects of one block in 17
ways, and expect the right promise at the right height. Verifiers that all attest to an invented balance, and two slots with one
number, are planted in the log itself. `simulation.md` has the other half: real defects compiled into every node and into
the audit's own replay, which only the model can see.

## Speed

The busiest rollup has half of the transactions, and its signatures, execution and hashing took turns. Now a page's senders are recovered, for
all chains together, while the previous page is replayed, and one commitment is hashed while the next is executed. A height checks only the
assets that changed. The parts were measured only together, on the log of 35 s of `lanvale.toml` (1,050,660 transactions), alternately,
without link-time optimization and beside other work:

| | Before | After |
|---|---|---|
| Replay (s) | 10.4, 10.1 | 6.2, 6.0 |
| Building the genesis of 12 million wallets (s) | 1.8, 1.4 | 1.1, 1.2; unchanged code |

Timers in a replay of 5.3 s showed what is left: 3.8 s of executing the busiest rollup, beside 2.3 s of recovery, 2.5 s of fetching and 1.8 s of
hashing. So an audit is about as fast as one thread executes that rollup.

## Limits

- The audit starts at the genesis, so it needs the allocation files, and a validator and storage node without retention.
- It stops at the first violation.
- It checks sums, not that the right account was credited. The benchmark and the simulation check that from the clients' side.
- It has no signer hints, which are not stored, so it recovers every sender.
