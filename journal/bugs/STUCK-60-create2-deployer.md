# STUCK-60: `forge script` found no CREATE2 deployer

Found by a model tester of the clients, with `6-forge-lacks-create2-deployer.mjs`.

**Symptom.** `new Counter{salt: ...}()` failed with "missing CREATE2 deployer".

**Cause.** Foundry's default factory is installed by a transaction without a chain id. No rollup accepts one, because it could be replayed on all the others.

**Fix.** Under rules version 3, that address has the factory's code on every rollup. The 69 bytes are those of the public `deterministic-deployment-proxy`.
Like the gateway's emulation they are a constant of the rules, and not in the trie. So an activation or an added rollup needs no migration, snapshots and
genesis roots do not change, and a balance at the address stays. Code from a genesis takes precedence, and the ledger has none.

Three places assumed that only an account with the trie's `has_code` flag runs code:

| Place | Without the change |
|---|---|
| A block's release of loaded code | It would drop the factory's code, which the code store cannot load again, and halt the chain |
| An estimate's later scenarios | They would be skipped for a constructor that depends on the time |
| The RPC server's cheap calls | Any constructor would run on the threads that serve connections |

**Tests.** `tests/execution/create2_deployer.rs`, and "a forge script deploys with the default CREATE2 deployer" in `tools.test.ts`.

**Cost.** From the activation on, a plain transfer to that address fails, as on Ethereum. Its nonce starts at 0 instead of 1, which `CREATE2` ignores.
