# STUCK-2: ethers' `waitForTransaction` hung on an idle chain

Found by a model tester of 8b6a3d3 (connectors). The call returned only when another transaction made a block.

**Cause.** ethers reads block number N, and then gets a held receipt from block N + 1. It counts no confirmation, and waits for block N + 2.

**Fix.** Over HTTP, a receipt is not held for an address that has read the number within 250 ms, so ethers' poll starts from its cached N. Over a
WebSocket that cannot work, since ethers would reuse the null when the header arrives. There, the `newHeads` subscription that follows starts at the receipt's block.

**Test.** Two tests in `rpc-sending.test.ts` make ethers' requests, and fail on 8b6a3d3. The tester's case `connectors/ethers-wait-for-transaction-hangs.mjs` passes.
The recording of viem's late receipt depended on the hold after a poll, so its proxy now awaits the receipt that it replaces.

**Cost.** Such a wait takes ethers' polling interval of 4 s. Other HTTP clients at an address that polls the block number lose the hold too, and poll. Tracking
connections instead would miss clients behind a proxy. The effect on the wallet workloads was not measured.

By reading, ethers' own race remains if its cache expires in the few milliseconds in which the block is finalized. Only a further block would end that wait (`WRONG-27-last-event.md`).

The rule for HTTP caused STUCK-41, and was replaced by empty blocks; see `STUCK-41-ethers-wait-hangs.md`.
