# KNOWN-15: locked funds and the fee of an expired message

**Found** in the journal's own admissions (`locked-funds.md`, `message-fees.md`), which a model tester of 8b6a3d3 collected.

## A second deposit to a swept CREATE2 address: reproduced and fixed

Rules version 1 kept the nonce of a contract that destroyed itself in its constructor. The address then collided for good, also under version 2, so
later deposits could never be swept. Version 1 must replay, but version 3 frees the funds: `CREATE2` ignores the nonce of an address without code.

The state cannot tell such an account from one whose constructor returned no code, and contracts rely on that one never running twice. So the creation
still collides unless its constructor ends in `SELFDESTRUCT`, and the rule is off on a network that never had version 1.

**Test.** `version_3_sweeps_the_deposits_that_version_1_stranded_and_repeats_no_other_creation`. It fails with the fix disabled. It was not tried on real processes.

**Limits.** A contract that version 1 left with code is not created again, because it looks like a live one. Its functions can still be called.

## A withdrawal to a third chain's contract: follows from the design

It is a mistyped address. An address does not show whether it has a key, and the ledger must pay addresses that it has never seen, such as an exchange's.

| Remedy | Why not |
|---|---|
| The source or the ledger refuses it | Neither has the other rollups' state, and the contract can be deployed after the withdrawal |
| The contract claims the balance with a message | A corrupt rollup can send in any address's name, and so could empty every account of the ledger |
| Clients ask every rollup for code | Each rollup, even one that the user never touched, could then block or delay that user's withdrawals |

## An expired message's whole fee is kept: follows from the design

The refund that the brief promises is the message's value. The fee is gas, as of a reverted transaction, and buys what an expired message has
used too: its whole gas limit in the channel's bucket and in the destination's window. With a refund of the unused gas, messages of 8,000,000
gas and a deadline of 1 ms would close a channel for 1/382 of the price. The fee's payer is also the transaction's signer, whom a return does not name.
