# The base ledger runs as chain 0

## Problem

Deposits and withdrawals need a ledger on the base layer with Ethereum keys, nonces, several assets, an outbox, proofs,
receipts, an `eth_` endpoint, snapshots and balance proofs. A rollup needs every one of those too.

## Options

1. **Execute the ledger inside consensus**, as the starting design says. A deposit is committed in the block that
   includes it. But transaction validity, receipts, state proofs, snapshots and RPC would each exist a second time, and
   every vote would wait for sender recovery (42 to 72 µs for each transaction) and for delivery proofs.
2. **Run the ledger as one more chain.** Validators post its items directly in base blocks, each validator process
   hosts an ordinary rollup node for it with contracts disabled, and f+1 validators attest to its commitments.

Only option 2 was built, so the comparison is reasoning, not measurement.

## Decision

Option 2. Among f+1 validators one is correct, so the ledger rests on the same assumption as the log. It needs no
sequencer. The settlement state machine holds no accounts: its size depends on the number of chains only, so a validator
can keep a copy for every proposal and every block that a reorg could return to, and a snapshot is one small value.

The price is one block interval, 50 ms by default, on each deposit and withdrawal, because the commitment follows its
input by one block. Cross-rollup payments, the headline, do not pass through the ledger.

A second price: consensus cannot check that a forced item's fee is paid, because it does not know balances. The fee is
checked at admission by the validator's own ledger node, and charged when the ledger executes. A Byzantine validator
can include unpaid items, within the per-block limit; a block producer on a real base layer can pay itself likewise.

## Supply totals

The starting design reports only the totals that changed. With commitments that may skip blocks, "changed" depends on
which earlier commitment was accepted, so verifiers would sign different statements for one block. Totals are
cumulative instead. They wrap at 2^128, since one whale moving a large supply back and forth could otherwise overflow
them and halt a rollup; differences stay exact because a supply is capped at 2^120.
