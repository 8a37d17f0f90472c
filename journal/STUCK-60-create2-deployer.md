# STUCK-60: `forge script` found no CREATE2 deployer

Found by a model tester of the clients, with `6-forge-lacks-create2-deployer.mjs`.

**Symptom.** `new Counter{salt: ...}()` failed with "missing CREATE2 deployer".

**Cause.** Foundry's default factory is installed by a transaction without a chain id. No rollup accepts one, because it could be replayed on all the others.

**Still open.** The fix is a predeployed factory, which changes the rules and was not attempted. Foundry has an option for such chains, which
`docs/contracts.md` now gives. On a devnet, one account deployed the factory to the same address on two rollups, and the script then succeeded with `--create2-deployer`.
The unchanged case, which lacks that option, still fails.

**Test.** "a forge script deploys with the default CREATE2 deployer" in `tools.test.ts`, expected to fail.
