# STUCK-16: forge script could not call the gateway or a token

Found by a model tester of 8b6a3d3, of the connectors part.

**Symptom.** Such a script ended with `InvalidFEOpcode`, also with `--skip-simulation`.

**Cause.** forge first runs a script in its own EVM, which had only the precompiles' placeholder code, `0xfe`.

**First attempt.** A script installed stubs with a cheatcode. An unmodified script still failed, so the stubs are gone.

**Fix,** in rules version 3. The precompiles' code is an emulation in Solidity, `contracts/emulators`, which no node runs. `eth_getCode` and the
`EXTCODE` instructions agree on it. `eth_getStorageAt` gives it the real balances and allowances, and slots derived from the registry: a token's
names and supply, and each chain's minimum base fee. It uses at least the precompile's gas, because forge takes gas limits from its own run.

**Tests.** `emulation.rs` in `crates/execution/tests/execution` pins the code hashes, and compares a deployed copy of a token's code and storage with
the token. The forge test in `sdk/typescript/test/support/tools.ts` broadcasts six calls without `--skip-simulation`. The tester's case
`connectors/forge-script-cannot-call-gateway.mjs` now runs all three scripts, and then fails its own setup: it expects a broadcast from the
read-only one. Its port leaves the scripts unchanged, accepts that one's success, and turns off forge's disk cache, which had served the old
code of an earlier devnet. The port shows the bug on 8b6a3d3, and passes.

**Cost.** The emulations' bytecode is part of the rules, so a new compiler must not change it. An emulated send returns the id 0, checks less than the
gateway, and assumes minimum prices. Under versions 1 and 2 a script still fails, because their contracts can read the placeholder.

**Seen failing.** A build with this fix disabled fails both tests of `emulation.rs`.
