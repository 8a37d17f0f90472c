# A rollup that joins a running network with its state

This is a design. Nothing of it is built: a rollup [brings its state](importing-rollups.md) only at the network's genesis, and an added one starts without funds.

## What exists

`AddChain` already carries an allocation's hash, its state root and its supplies, and nodes load the file by that hash. Settlement refuses a nonzero supply, and `change add-rollup` has no option for a file.

## Design

1. **Certify the dump.** Each member converts its own dump, and compares the hash, as at a genesis. The storage group receives the state as a snapshot of block 0, in verified parts, and signals it as it does
   any other. The chain starts once both the notice has ended and the snapshot is certified. It is the chain's origin, so the floor pins it and the archive exports it.
2. **Back the balances.** The dump's native balances are a claim, and must not enlarge the supply. A sponsor locks their sum on the base ledger, in a send to the scheduled chain. Settlement credits that release to
   the chain's balance as usual. The chain starts only when it equals the stated supply, and consumes the entry without crediting anybody. If the change is cancelled, the entry is returned.
3. **Trust no sum.** Validators never see the dump. If it holds more than stated, the chain's balance on the base layer still caps what leaves it, as for [a corrupt rollup](release-log.md). Verifiers and the audit sum the
   state, and stop at a difference.
4. **Convert ERC-20s with a contract.** The issuer deposits a fixed amount of the registered asset into a converter, which takes the old token one for one. The rules need not know any token's storage layout.

| Rejected | Why |
|---|---|
| Mint the dump's balances | The governors could then inflate the native asset with any file |
| Start at once, and let the deposit follow | Until it arrives, one honest withdrawal would make the commitment invalid and stop the chain |
| Rewrite the ERC-20's slots as balances of the asset | Pools and vaults hold the old address in their code |

## What stands in the way

| Obstacle | Size |
|---|---|
| The gateway refuses a send to a chain that is not active, and a scheduled chain has no channels or balances. Nobody could return the deposit of a cancelled one | A rules change in settlement, the gateway and the channels, with a new path for refunds |
| Settlement, a token's `totalSupply` and the audit all count a chain's genesis supply as issued | Each needs the distinction between issued and backed |
| Snapshots come from a chain's verifiers, and are checked against a commitment. A scheduled chain has neither running verifiers nor a commitment | A second source, and a check against the registry's root |
| A replay from block 0 reads the allocation file, which members copy by hand and the archive does not hold | Nodes, replicas and the audit must start from the snapshot instead |
| The old chain must stop before its last dump. Converting 12 million accounts takes 50 s, but `verifier_change_delay` would follow | A notice that names the chain, and a later change that names the dump. Otherwise the downtime is the whole notice |
| The rule against reusing an old chain's id is checked only in the topology | The registry must record the old ids |
| The sponsor must own the whole gas supply twice for a while: once locked in the old chain's bridge, and once here | Not technical |

Until then, a later member can add an empty rollup, deploy its contracts again, and [pay its balances as a list](payment-references.md), which is backed by construction. It loses its contracts' storage and its wallets' nonces, so it needs a new chain id.
