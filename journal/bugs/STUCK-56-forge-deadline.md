# STUCK-56: a forge script's deadline from `block.timestamp` had passed on an idle rollup

Found by a model tester of the clients, with the case `7-forge-deadline-on-idle-chain.mjs`. The transaction reverted with `DeadlinePassed`, and only its fee was lost.

**Cause.** forge takes the time from the latest block, which is as old as the chain's last transaction. That answer is right, and the manual did not say what follows.

**Not built:** an empty block for each read of an old `latest` block. Nothing in that request shows that the client needs the time. Every wallet's first payment on a quiet chain would wait for
a further finality, and any monitor would keep all chains making blocks.

**Fix.** A proxy logged the requests of forge 1.7.1. After it compiles, it reads the default CREATE2 deployer's code at `latest`, then the latest block, and then
everything at that block's number. No wallet makes the first request. So if the latest block is over 2 s old, that request now asks for an empty block and waits for it,
as a call that reads the time does. Every answer is still that of a finalized block.

**Tests.** "a forge script's deadline from block.timestamp holds on an idle rollup" in `tools.test.ts`, and "a read of code gets a new block only for the CREATE2 deployer at latest"
in `rpc-idle-chain.test.ts`.

**Cost.** A script on an idle chain starts one finality wait later, and 2 s later still if the chain is stopped.

**Still open** for a fork that the script selects itself, and with `--create2-deployer`, where that request is absent. "that deadline also holds on a rollup that the script
selects itself" is expected to fail, and passes with a deadline of 1,000 s. What remains to tell forge from a wallet is its `User-Agent` header. That was not built: `cast` sends the same one,
and forge reads `latest` again in the middle of a script. `docs/building/contracts.md` says to use `vm.unixTime()` there.
