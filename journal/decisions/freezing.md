# Revoking a key, and freezing a rollup

## Problem

In 0.4.0 the only answer to a stolen verifier key was `replace-verifier`, which waits 7 days. For that week one more
stolen key commits any state. The delay exists so that users can withdraw before governors install verifiers of their
choice, so any faster operation must give governors no way to move funds.

## Decisions

**Revocation only removes.** The threshold stays, so no smaller group gains power. It also removes the key from
scheduled sets; otherwise a pending replacement of another verifier would bring it back a week later. The cost is
liveness: 2 of 3 becomes 2 of 2 until `add-verifier` takes effect. Governors and one colluding verifier can use that to
stop withdrawals during the notice of a replacement. Cancelling scheduled sets at a revocation would not prevent it,
because they could schedule afterwards, so `docs/reference/promises.md` states it.

**The operation names one rollup**, and the command expands it. One operation for all rollups would fail as a whole if
one of them had no spare key.

**When a freeze stops slots.** One slot holds the batches of all rollups, and each slot names its parent.

| Option | Result, by analysis |
|---|---|
| Refuse a slot with a frozen rollup's batch at once | The slots in flight become invalid, and so do their successors. Every rollup stops for `leader_timeout`, 1 s, and rolls back |
| Accept the slot, and skip that rollup's batches | Rollup nodes derive blocks from slots before the base layer has them, so each would need the rule too |
| Never refuse, and rely on a correct leader | A lying leader fills the rollup's cap with input that executes at the resumption |
| **Refuse once the slot's anchor is at or after the freeze** | The leader knows its anchor, so a correct one never signs an invalid slot. A few blocks can follow the freeze, and stay uncommitted |

Commitments and forced items stop in the next base block. The leader resumes ordering only once the resumption is
finalized, because a reorg would otherwise invalidate its slots.

**Execution reads the freeze from its anchor's header**, never from the registry. Nodes execute with the registry of any
later block, and would diverge.

**Messages to a frozen rollup wait past their deadline.** Its last commitment can be false, and it can have uncommitted
blocks that execute them, so the source cannot know that a refund is the only payment.

**Nodes refuse a frozen rollup's new transactions.** Pooled ones would execute at the resumption, perhaps days after their
senders gave up.

## Review

A model that had not written the change found two faults. The refusal had the final code -32000, although another node can
hold the same bytes and execute them at the resumption; it is now the retryable -32002. And `revoke-verifier` skipped frozen
rollups, so a stolen key counted again after `resume`.

## Not built

The repair of a rollup whose last commitment is false, and disputes. Such a rollup can be frozen, but its correct nodes
have halted, so it cannot resume.
