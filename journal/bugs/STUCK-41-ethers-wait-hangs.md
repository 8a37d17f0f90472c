# STUCK-41: ethers' `wait()` hung, and viem's took 4 s, if their address polled the block number

Found by model testers of the fixes after `8b6a3d3`. With a second client at the same address, 4 of 20 waits hung on an idle rollup.

**Cause.** The fix of STUCK-2 held no receipt for an address that had just read the block number. An address is not a client. ethers cached the null, and then
waited for a block that never came. That fix also started `newHeads` at the block of any receipt above the connection's last block number, however old, and so
could replay thousands of headers.

**Fix.** Every receipt is held again. ethers' `waitForTransaction` ends through an empty block (`WRONG-27-last-event.md`). `newHeads` repeats only the newest
header, and only if the receipt was requested within 2 s of the block number.

**Tests.** "A receipt is held although its address has just read the block number" and "newHeads repeats only the newest header after a receipt from above the
block number", both seen to fail without the fix. They replace the two tests of STUCK-2's mechanism; `rpc-idle-chain.test.ts` has its behaviour.

**Cases.** The tester's `1-ethers-wait-hangs.mjs` exits 0, and so does STUCK-2's case. So do two further cases that the fix of STUCK-2 had missed:
`7-wait-for-transaction-hangs-with-latency.mjs`, with a round trip of 260 ms, and `10-websocket-wait-hangs-with-block-listener.mjs`.

**Cost.** `waitForTransaction` over HTTP, called before finality on a chain that then stays idle, takes up to three of ethers' polling intervals instead of one.
