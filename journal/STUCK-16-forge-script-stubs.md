# STUCK-16: forge script could not call the gateway or a token

Found by a model tester of 8b6a3d3, of the connectors part.

**Symptom.** Such a script ended with `InvalidFEOpcode`, also with `--skip-simulation`.

**Cause.** forge first runs a script in its own EVM, which has only the precompiles' placeholder code, `0xfe`.

**Fix, in part.** `installForgeStub` in `contracts/src/ForgeStubs.sol` replaces that code in forge's EVM. The stub accepts writes, and
forwards reads to the node. A script without that call still fails: other code from `eth_getCode` would contradict `EXTCODEHASH`,
and would make every fork of the chain accept transfers that have no effect.

**Test.** The forge test in `sdk/typescript/test/support/tools.ts` runs `Pay.s.sol`, and checks both recipients' balances. The
tester's case `connectors/forge-script-cannot-call-gateway.mjs` accepts a documented way, and unchanged it still fails. Its port installs
the stubs, and adds a transfer to the read-only script, which otherwise has nothing to broadcast. The port passes.

**Cost.** In a script, reads do not see its own writes to a token, and a send returns the id 0.
