# Expiry and refunds: only the destination decides

## Problem

After its deadline a message is refunded on its source or has run on its destination, never both, and its channel
stays open. No surveyed stack ships strict order, sender-chosen deadlines and source refunds together (same survey as
in [001](001-replay-and-ordering.md)).

## What production stacks do

| Stack | Expiry | Refund | Why it does not fit |
|---|---|---|---|
| AggLayer, LayerZero, CCIP, Hyperlane, ICM | never | none | value that cannot be delivered stays locked |
| Arbitrum retryables | 7 days, renewable | to a beneficiary on the destination | a sending contract may not exist there |
| OP Stack interop | fixed 7 days | on the source after 8 days, through L1 | the sender has no say, and waits over a week |
| ZKsync | deadline to commit on the source | proof that a leg is missing | does not bound execution |
| Unordered IBC, IBC v2 | sender's deadline, destination's clock | proof that no receipt exists | needs receipts for ever, and a second verifier; Dragonberry was a forged absence proof |
| Ordered IBC | same | proof of the counter | the first timeout closes the channel |
| IBC `ORDERED_ALLOW_TIMEOUT` | same | proof of a timeout receipt | the closest fit, but specified only: ibc-go lacks it |

## Options

1. **A timer on the source.** Pays twice if the destination ran the message just in time and has not settled yet.
2. **Prove that the destination's counter is below the nonce after the deadline.** No destination transaction is
   needed, so the refund could come one relay earlier. But the destination must later step over the nonce, and once it
   has, the counter no longer says whether the message ran. An idle destination also has no block after the deadline.
3. **The destination appends a return** to a second queue of its own outbox, and the source consumes it like a message.

We chose 3. There is one proof verifier, not two, so the refund path cannot be the weaker one. The return queue has its
own counter, so "never refunded twice" is the same code as "never executed twice". One comparison,
`timestamp < deadline`, on one logged clock, picks the outcome.

The cost is that a refund takes three finality waits from the send, and that an expired message must still be carried
to its destination. It must therefore be possible to advance a rollup whose operator and sequencers are all dead:
verifiers attest without the operator, and [forced items](004-forced-items.md) need no sequencer.

## Reverts

A reverted call has had its one execution. Holding its value until the deadline would match the word "refund" more
literally, but a message may have no deadline, and nothing can change the outcome any more. The value comes back at
once through the same return queue, under its own status (`reverted`, then `returned`).

ERC-7786 applications, such as OpenZeppelin's token bridge, burn on send, expect a failed delivery to be retried, and
have no refund hook. A final revert would destroy their tokens. Such a message gets no default deadline, and once its
return is consumed anyone can send it again, once, under a new nonce.
