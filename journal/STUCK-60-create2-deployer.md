# STUCK-60: `forge script` found no CREATE2 deployer

Found by a model tester of the clients, with `6-forge-lacks-create2-deployer.mjs`.

**Symptom.** `new Counter{salt: ...}()` failed with "missing CREATE2 deployer".

**Cause.** Foundry's default factory is installed by a transaction without a chain id. No rollup accepts one, because it could be replayed on all the others.

**It follows from the design,** as on any chain that requires a chain id. A predeployed contract would be a new feature of the rules. Foundry has an option for such chains, which
`docs/contracts.md` now gives. On a devnet, one account deployed the factory to the same address on two rollups, and the script then succeeded with `--create2-deployer`.
The unchanged case, which lacks that option, still fails.
