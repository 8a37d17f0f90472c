# STUCK-29: a held receipt hid a replacement from viem (partly fixed)

Found by a model tester of the clients. If a transaction was cancelled while viem's `waitForTransactionReceipt` waited over plain HTTP, `onReplaced` never
fired and the wait timed out.

**Cause.** viem reads the sender and nonce only after its first receipt request. The node held that until the transaction was dropped and unknown.

**Fix.** A transaction that has gone to a sequencer can lose its nonce only while ordering stalls. So the hold of an unordered transaction ends after a second
in which its chain makes no block. viem then reads the transaction, and has no blocks to download.

**Still open.** A replacement within that first second, or of an unsent transaction during an overload, in which blocks continue.

| Option for those | Objection |
|---|---|
| Return a dropped transaction from `eth_getTransactionByHash` | It would look pending, which is a wrong answer |
| Hold only ordered transactions | Under overload, every waiting wallet would download blocks (`wallet-requests.md`) |
| End the hold when another transaction uses the nonce speculatively | It helps only if two further requests precede finality, and not for a replacement in the pool |

**Tests.** "A held receipt ends while its replaced transaction can still be read" in `rpc-sending.test.ts` now cancels once the hold has ended, or after 6 s, and was seen to fail without the fix.
The two tests after it cancel and replace at once, and are expected to fail.

**Case.** The tester's `19-held-receipt-hides-replacement.mjs` exits 0.

**Cost.** After a stall of over a second, a wallet gets its receipt at its next poll.
