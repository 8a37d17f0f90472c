# PAY-34: after a timeout, equal synchronous payments all succeeded

Found by a model tester of the fixes of PAY-30 and PAY-32. After a stall of 12 s, viem's fallback returned three receipts for one payment.

**Cause.** The node looked for a repeat only once it had the receipt. After a timeout, viem asks another node, which has given out no nonce, or fetches the receipt.

**Fix.** The same check also runs at admission, with its own records. Equal calls that are admitted over a second apart are still told apart only at their receipts,
so a timeout can hide those, as it can for `eth_sendRawTransaction`.

**Test.** "A repeated synchronous send is refused before its timeout" in `rpc-sending.test.ts`, seen to fail without the fix.

**Case.** The tester's `1-timed-out-equal-sync-payments-vanish.mjs` exits 0.

**Cost.** One more record for a second for each synchronous send.
