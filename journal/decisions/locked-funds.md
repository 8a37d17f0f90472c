# Locked funds, the tokens' zero address and the ledger's precompiles

Each change here alters what a block executes, so it applies from rules version 2. A simulation refuses the same input under
version 1, and so does the ledger's admission. A test compares a version 1 history that uses each old behaviour with a fixed hash.

## `SELFDESTRUCT`

Version 1 never deleted a contract, so that nothing could be burned ([gateway-and-supply.md](gateway-and-supply.md)). That entry accepted that an address
could not be deployed to again, and underrated it: exchanges sweep deposit addresses with a `CREATE2` constructor that destroys itself, and the second deposit was stranded.

Ethereum burns in two cases: a new contract names itself as the beneficiary, or receives funds after its destruction.

| Option | Verdict |
|---|---|
| Pay such a balance to the fee account | Not built. The supply holds, but the owner loses funds |
| revm's Amsterdam rules, which keep the balance | Not built. They change gas costs too |
| **Clear code, storage and nonce, and keep the balance** | Built. The next contract at the address has the funds |

revm deletes a destroyed account when a later transaction of the block loads it, balance and storage slots included. The handler therefore clears the account itself, and removes
revm's flags. The public state tests were not run again.

## Recipients that cannot spend

| Recipient | Result |
|---|---|
| On the ledger, an address that has code on the source, or whose constructor is running | Refused. It has no key, and the ledger deploys nothing |
| Anywhere, one of Ethereum's precompiles, or the address of a token that is not registered yet | Refused, like zero, the gateway and registered tokens before |
| On a rollup, an address that has code on the source | Allowed. The same contract can be deployed there |
| On the ledger, a contract of a third chain, or a mistyped address | The source cannot know |
| Any recipient of a message with gas | Safe already: without code the call reverts and the value returns |
| The return address | Always the caller, on its own chain. If that has deleted itself, the next contract at its address has the refund |

Refusing every withdrawal that a contract makes would have been simpler, and would have broken vaults that pay out to their users.

## The tokens against OpenZeppelin's `ERC20`

`transferFrom(0, x, 0)` emitted a mint. The same comparison found `approve(0, n)`, and `transfer` and `approve` from zero in a simulation. All now revert with
OpenZeppelin's errors. Zero amounts, self-transfers, an unlimited allowance, the owner's own `transferFrom` and trailing call data already agreed.

## Work on the ledger

The ledger refused creations, but twelve calls to the BLAKE2 precompile held up deposits for 12 s. It now refuses every transaction to one of Ethereum's precompiles.
We read its other paths. Access lists, call data, forced items and delivery proofs cost time in proportion to their bytes. A message with gas finds no code. A callback goes
to a wallet. A transaction can still declare more gas than it uses, which takes capacity but no time.
