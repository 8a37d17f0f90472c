# Importing a rollup from a state dump

## Problem

The consortium has 40 rollups and could bring none. A trial as a new user found that a geth genesis was refused as an unknown format, and that an
allocation encoded by hand had no nonces: with the chain id kept, a transfer that the old chain had executed paid a second time.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where nonces go | A group for each account, about 200 bytes in memory, with code repeated in the file; a list of accounts with a table of code | The list: 44 bytes for a wallet. It follows the groups only if it is present, so the hash of every existing allocation is unchanged |
| Formats | A parser for each; one visitor | One. A geth genesis, geth's two dumps, anvil's state and a bare map use the same keys for the same things. Accounts are sorted, so each member can compare the hash of their own dump |
| An incomplete dump | Trust it; check Ethereum's roots | Check. geth's `dump.go` skips, without an error, a storage slot whose preimage the node lacks, and `--nocode` and `--nostorage` give valid JSON. Each would silently destroy balances |
| Replay | Nonces alone; a rule on chain ids | Both. Nonces stop what the old chain has executed. A transaction that it has not executed yet could run on both chains, so no chain may take the id, except the rollup itself once the old chain is declared stopped |
| Block numbers | Restart at 0; number the rollup's blocks from the old height; add an offset in the EVM | The offset. A token with vote checkpoints refuses a block number below its last one, so at 0 every transfer would revert. Numbering the blocks themselves would change every index of the history. The offset is in the state, and 0 elsewhere, so no rules version is needed |
| Delegated wallets | As plain wallets; with their code | As plain wallets at first, because their keys could not have sent. With [EIP-7702](delegations.md) they keep it |

## Measured

One run on 12 cores of a shared machine, without link-time optimization, with a synthetic dump in geth's line format: 12 million wallets, 2,000 contracts, and
4 million storage slots, half of them in one contract.

| Step | Time | Peak memory |
|---|---|---|
| `interlane genesis`: 4.4 GB of JSON to an allocation of 786 MB | 50 s | 4.3 GiB |
| First start of an operator, beside three verifiers that do the same | 20 s | 2.9 GiB |
| Its restart | 0.6 s | 2.1 GiB, from the check of the allocation file in the background |

The JSON is streamed, but the accounts are held in memory, at about 280 bytes for each key. That dump had no state root, whose check is not in the time.

`import.test.ts` moves a chain of the real anvil, and checks the root against anvil's. geth itself was not run, because neither Debian 12 nor the conda-forge packages within reach have it. Its formats follow its source.
