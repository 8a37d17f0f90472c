# PAY-1: equal payments through ethers vanished

Found by a model tester of 8b6a3d3 (connectors). Of 40 equal payments with successful receipts, 9 to 37 arrived.

**Cause.** ethers reuses its nonce for 250 ms, so it signed the same bytes again, and a repeat succeeded like a new transaction.

**Fix.** Two layers.

- A repeat of bytes that may have been signed twice gets an error with the hash, which is neither a success nor a refusal.
  `PAY-25-repeat-read-as-low-nonce.md` has the rule; the first one refused every repeat within a second.
- ethers reads the block number with each send. A batch with both takes 250 ms, and otherwise the receipt comes no sooner than that. So its cache has
  expired before the next payment, which then succeeds. Delaying every receipt would have slowed clients that cache nothing.

**Test.** Three tests in `rpc-sending.test.ts`. Two fail on 8b6a3d3; the one over WebSocket passed there on a loaded machine, where finality took over 250 ms. The
tester's case `connectors/ethers-equal-payments-vanish.mjs` passes.

**Cost.** One ethers wallet makes at most four awaited sends a second over HTTP. A node keeps the hashes of about two seconds of sends.

Two nodes that each admit the same bytes before either has seen them ordered still both return the hash, as on Ethereum.
