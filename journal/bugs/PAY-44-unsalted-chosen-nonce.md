# PAY-44: with a `nonceManager`, two processes' equal transfers shared a receipt

Found by a model tester of PAY-43's fix, with `1-equal-transfers-without-salt.mjs`.

**Symptom.** 20 transfers got successful receipts, and 10 paid.

**Cause.** The transport salted only a fill without a nonce, and viem's `nonceManager` passes one.

**Fix.** Every fill is salted. A legacy transaction with a chosen gas limit still is not, because its sender would really pay a higher `gasPrice`. That remains under PAY-43.

**Test.** "equal transfers of two processes have different hashes" in `transport.test.ts` now also chooses a nonce, and failed before the fix. The case passes in its default mode.

**Cost.** Another process's retry with the same nonce has other bytes, so it is refused for its nonce. With a chosen gas limit, a replacement must exceed the salted fee cap.
