# Validators keep every operation until it is finalized

## Problem

A proposal can fail, and a reorg can drop a committed block. A poster that remembers "I have posted this" is then wrong,
which is how settlement has stalled in other stacks. Having sequencers, verifiers and relayers each notice a reorg and
post again would put that logic in three places.

## Decision

No pool records what was posted. An operation leaves its pool only when finalized state makes it obsolete, and a proposal
is a function of its parent's state and the pools. After a reorg the next proposal simply finds the same slots and
commitments valid again. The alternative, removing on inclusion and restoring on a reorg, was not built.

- **Slots** are found by the parent's slot tip. Two slots with one number in one epoch meet in the pool, so validators
  detect equivocation without being told.
- **Attestations** are cumulative, and most are superseded before a block needs them. Their signatures are checked only
  on selection. That is safe against floods because the connection has authenticated the signer, whose quota it fills.
  Slots are all needed, so theirs are checked on arrival. What remains in the round, on 8-core VMs at 10,000 tx/s over 40
  rollups: 1 to 3 ms to build a block, 1 to 2 ms to verify it, and a mean of 12 ms from there to its commit.
- **Forced items** leave no trace in the settlement state, so each branch carries the ledger transactions and delivery
  ranges of its unfinalized blocks. A range counts only if its proof and gas are valid. Otherwise a lying proposer
  could post a forged range and make the honest ones skip the real one. Each validator's ledger transactions have their
  own quota and share of a block, for the same reason.

## A mistake

The first version removed a delivery whose header had been dropped only once that height was finalized. The test for
unfinalized roots showed the effect: the dropped proof cited a lower block, so it superseded the relayer's renewed
proof, which was acknowledged and discarded. Nothing wrong was executed, but the range waited for the relayer's retry. A
reorg now removes such deliveries at once.

## Traffic

On 24 machines each validator sent 32 to 55 MB/s to 76 follower processes. A chain's update has a 352-byte proof whose
upper nodes repeat those of its neighbours, and a report has 50 bytes for each asset, mostly zeros. Both lists are now
compressed with LZ4 on the wire. On one machine at 3,000 tx/s, all traffic between nodes fell from 32.6 to about 22.5 MB/s.
That is one run each, on a busy machine; the second build had other changes too, and made 15% fewer blocks, so it
overstates the gain. A multiproof would remove the repeated nodes exactly, but changes every follower and does
nothing for amounts.
