# Issuing an added asset on an idle ledger

## Problem

The ledger credits an added asset's issuer in its first block whose anchor counts the asset. An idle ledger makes no block, so `balance` and `supply` proved 0
for as long as nobody used it. The credit had no log either, so an indexer's balances were wrong for ever.

## Options

| Option | Verdict |
|---|---|
| Add the pending supply in the clients | Not built. Each client would repeat it, and the answer would have no proof |
| Settlement appends a ledger input | Not built. It needs new consensus state, and would not help under rules version 1 |
| **The proposer posts a forced batch** | Built. Its one item is an empty transaction, which every version ignores |

A proposer compares the anchor of the ledger's last input, on its own branch, with the height at which it saw the asset finalized. So a reorg or a silent proposer only
delays the block. A restarted validator takes its first finalized height, which can cost an idle ledger one empty block.

Under version 2 the issuance has a receipt with a `Transfer` from zero. Stored receipts gain an enum variant, so old ones decode unchanged.

We expected that block to be enough. On a devnet, `balance` straight after `change submit` still showed nothing, and 500 two seconds later: the ledger's block and its
commitment each need finality. `change submit` now waits for that commitment.
