# PAY-32: viem's `fallback` took a repeated send to the next node

Found by a model tester of the fix of PAY-25. Three concurrent equal payments all succeeded, and one paid, without any fault.

**Cause.** The first node saw the repeat and answered error 4. `fallback` passes all but a few codes to the next node, which had given out no nonce and took the bytes for a retry.

**Fix.** "Repeated send" has the code -32003 on both sending methods, in the node and in the SDK's transport. viem stops at it, and does not take it for a timeout (PAY-30).
The SDK, the Rust client and the benchmark read it as an admission.

**Test.** "viem's fallback does not take a repeated send to the next node" in `rpc-sending.test.ts`, seen to fail without the fix. The promise check accepts that code like error 4, with the hash.

**Cases.** The tester's `8-viem-fallback-equal-payments-vanish.mjs` exits 0, and so do those of PAY-25, PAY-26 and PAY-30.

**Cost.** viem prints "Transaction creation failed" above the node's text, although the first of the equal transactions executes.
