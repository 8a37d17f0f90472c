# Forced items make their own block

## Problem

Refunds and withdrawals must complete with every sequencer dead or censoring. Meanwhile verifiers execute slots before
the base layer accepts them, which only helps if they can predict each block's input.

## Options

1. **A FIFO inbox per rollup** (the starting design, and Arbitrum's shape). Each block first runs the items that its
   anchor covers, and the base layer appends slots itself while no leader does. Speculation never misses. It needs a
   queue in the settlement state, a second producer of slots that races the leader, and a copy of the inbox rule in
   whoever predicts inputs. An item waits for finality before it runs, and its commitment waits again.
2. **The base block that posts the items makes a chain block of them at once**, with its own timestamp and the newest
   finalized block as the anchor. A chain keeps the maximum of the timestamps and anchors it has seen, so a slot that was
   signed a moment earlier stays valid.

Only option 2 was built.

## Decision

Option 2. The log's order is the FIFO, and the limit per base block is the budget. There is no inbox state, no base-made
slot, and no timeout before forcing starts to work: the path is the same whether the leader is healthy, censoring or dead,
and the ledger uses it for every deposit, so it is exercised all the time. By count of finality waits, a forced item is
final after one wait and a block (300 ms by default) instead of two waits (500 ms).

The price is a missed prediction. A forced block lands between slots that verifiers have already executed, so that
rollup rolls back and its commitment is one base block late. Someone who pays for a forced item in every block adds one
block interval to that one rollup, and makes its nodes execute up to twice.

Slots may fill a rollup's cap on uncommitted work only to half of what forced items may, so a leader cannot crowd
them out.
