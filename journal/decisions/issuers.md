# Issuers that mint and burn

## Problem

A trial as a stablecoin issuer found no way to change a supply: `mint` and `burn` reverted, and a second `add-asset` was refused for its symbol. The workarounds
were a huge first supply under one key on the ledger, which has no contracts and so no Safe, or a contract token outside the supply promise.

## Which assets can be minted

| Option | Verdict |
|---|---|
| An issuer and a supply of 0, with the issuer's address as the hash of the keys. It needs no new format | Rejected. The released command line refuses a supply of 0, but the released rules do not, so an edited change file could register exactly that, as a fixed supply. Governors would also sign a hash instead of keys, and the address would accept payments on rollups that nobody could spend |
| A field `issuer_keys`, as an extension that the symbol's length flags | Chosen. No released program can encode it, so no existing asset has it, and all existing bytes stay |

Later keys are in the ledger's state and not in the registry. In the registry, replacing a leaked key would wait for governors, and each order would void the changes that they are signing.

## What bounds the ledger

Settlement refuses a commitment that releases more than its chain's balance, and it does not execute the ledger. The ledger's verifiers are f+1 validators, while a block needs 2f+1.

| Option | What f+1 lying validators can release | Cost |
|---|---|---|
| Add 2^120 to the ledger's balance | Any amount | None |
| A governed cap | Up to the cap | A change for each increase |
| Settlement decodes the ledger's transactions, and verifies orders itself | All that was ever minted, because only the ledger knows whether a burn succeeded | secp256k1 recoveries on the path of every vote. If an order's transaction fails on the ledger, the two disagree about the keys, and the ledger can never commit again |
| Reports carry the signed orders, like releases | The ledger's balance | A second log in reports, in their trimming, in the history and in snapshots |
| 2f+1 attestations only when the balance would go negative | Burned amounts, up to the supply's peak | One rule |
| 2f+1 attestations for every release of such an asset | Nothing | One rule, and a deposit waits for a slower validator |

The last is chosen. The first four were my starting points, all of which try to tell settlement the supply. But 2f+1 validators can finalize any block, so no rule of
settlement can resist them, and asking for their attestations gives the same bound without any new state or message. Rollups stay within their balances as before.

Two costs remain. The ledger's commitments wait while fewer than 2f+1 validators have executed it, as when one of four is dead and another is rebuilding its ledger.
And a correct validator that loads a snapshot of a false ledger state attests to what follows from it. Only the fourth option would resist that.

## Orders

| Question | Choice |
|---|---|
| Keys | Ethereum accounts and EIP-712, which custodians and hardware wallets support. The order file is the typed data itself, so `cast` signs it unchanged |
| Replay on another network | The order names the network id. A staging network often has the same chain id and keys, and a token's domain has no room for it without breaking wallets' permits |
| Whose balance burns | That of the transaction's sender, so the keys cannot seize funds |
| A mistyped new key | Each added key signs, as for governors. A wrong set could not be undone |
| Checking the block | The expected change of the supply comes from the `Minted` and `Burned` logs, the actual one from the trie's writes, and `totalSupply` from a counter |

A model's review found that one `eth_call` with an overridden slot aborted a validator: the threshold was read into 16 bits with a conversion that panics. Only orders write that slot, but simulations can set any.

The totals wrap at 2^128, like those of flows: 257 mints and burns of the largest supply reach that, and a checked sum would then stop the issuer for good.
