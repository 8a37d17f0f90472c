# PAY-34: after a timeout, equal synchronous payments all succeeded

Found by a model tester of the fixes of PAY-30 and PAY-32. After a stall of 12 s, viem's fallback returned three receipts for one payment.

**Cause.** The node looked for a repeat only once it had the receipt. After a timeout, viem asks another node, which has given out no nonce, or fetches the receipt.

**First fix.** The same check also ran at admission, with its own records for a second. A timeout still hid equal calls that were admitted further apart, and the record
refused a retry (PAY-35).

**Fix.** The check runs only at admission, and an earlier call counts for as long as it waits.

**Tests.** In `rpc-sending.test.ts`, "a repeated synchronous send is refused before its timeout" and "eth_sendRawTransactionSync is refused while an older synchronous send of
its bytes waits". Each was seen to fail without its fix.

**Case.** The tester's `1-timed-out-equal-sync-payments-vanish.mjs` exits 0.

**Cost.** A retry whose nonce was read twice gets "repeated send", with the hash, for as long as the node has not noticed that the first call's client has gone.
