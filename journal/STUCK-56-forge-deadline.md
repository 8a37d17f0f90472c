# STUCK-56: a forge script's deadline from `block.timestamp` had passed on an idle rollup

Found by a model tester of the clients, with the case `7-forge-deadline-on-idle-chain.mjs`. The transaction reverted with `DeadlinePassed`, and only its fee was lost.

**Cause.** forge takes the time from the latest block, which is as old as the chain's last transaction. That answer is right, and the manual did not say what follows.

**Not built:** an empty block for each read of an old `latest` block. Nothing in that request shows that the client needs the time. Every wallet's first payment on a quiet chain would wait for
a further finality, and any monitor would keep all chains making blocks.

**Still open.** A workaround: `docs/contracts.md` says to use `vm.unixTime()`. The case exits 0 with that change to its script, and still fails without it.

**Test.** "a forge script's deadline from block.timestamp holds on an idle rollup" in `tools.test.ts`, expected to fail. It passes without its idle time.
