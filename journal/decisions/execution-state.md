# One immutable state per block

## Problem

A rollup node executes slots before they are final, rolls back after a lost slot or a reorg, answers RPC from the
finalized and the speculative state at once, and must not let trie hashing delay the next block.

## Options

1. **One mutable state with undo logs**, split into an executor and a hasher that each have `rollback` and `finalize`.
   Both halves must be drained before a rollback, and every reader needs a lock or a version check. Several incidents in
   other stacks were exactly a rollback that missed something.
2. **A value per block.** `execute_block` returns a new `ChainState`, and the old one stays valid while anyone holds it.

Only option 2 was built: the trie and the channels were already persistent structures, so rollback and finalization
need no code at all.

## How hashing stays off the path

A state is a hashed trie plus the change maps of the blocks above it. `compute_report` merges those maps in one update, on
any thread, and stores the result in a cell that later states share. Past 16 unhashed blocks, execution hashes them itself,
so a read costs at most 16 map lookups.

That works only because the block hash leaves out the state root: `BLOCKHASH` in block n+1 would otherwise wait for the
root of block n. The commitment binds both. Hashing takes 1.3 to 2.6 times as long as execution
([execution-speed.md](execution-speed.md)), so this removes more than half of the serial work.

## Smaller decisions

- **A key's last byte is its kind.** Keys are hashes, so a snapshot that left out a contract's code would still have the
  right root, and would stop the node at the first call. With the kind visible, `restore` checks that each code hash has
  its code. It also lets the per-block supply check and the auditor sum balances without a list of addresses.
- **The allocation lists groups of like accounts**: 20 bytes per wallet, against about 60 for a record per wallet.
- **revm's journal spans the block**, and is compared once at the end with what was loaded.
  `receipts_do_not_depend_on_block_boundaries` checks that no warm or created flag leaks between transactions.
