# PAY-30: equal synchronous payments all succeeded

Found by a model tester of the fixes after `8b6a3d3`. Three concurrent equal calls of viem's `sendTransactionSync` gave three successful receipts and one payment.

| Cause | Fix |
|---|---|
| The node, and the SDK's transport, reported the repeat with error 4. In EIP-7966 that means a timeout, so viem fetched the receipt and returned it | A repeat has another code; PAY-32 made that -32003 |
| The reads of the nonce were counted for the 10 s before the receipt, so after a longer stall there were none | They are counted from the call's arrival |

**Test.** "Of viem's concurrent equal synchronous payments one succeeds, also after a long stall" in `rpc-sending.test.ts`, seen to fail without the fix.

**Cases.** The tester's `1-viem-sync-equal-payments-vanish.mjs`, also with `--sdk-transport`, and `5-equal-payments-vanish-after-stall.mjs` exit 0.

**Cost.** None.
