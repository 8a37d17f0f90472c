# STUCK-29: a held receipt hid a replacement from viem (partly fixed)

Found by a model tester of the clients. If a transaction was cancelled while viem's `waitForTransactionReceipt` waited over plain HTTP, `onReplaced` never
fired and the wait timed out.

**Cause.** viem reads the sender and nonce only after its first receipt request. The node held that until the transaction was dropped and unknown.

**Fix.** A transaction that has gone to a sequencer can lose its nonce only while ordering stalls. So the hold of an unordered transaction ends after a second
in which its chain makes no block. viem then reads the transaction, and has no blocks to download.

A transaction behind a nonce gap can be replaced at any moment, so its receipt is not held at all. On a busy chain, viem had missed such a replacement after 100 and 500 ms, and seen one after 1.5 to 12 s.

**What remains.** A cancellation within the first second of a wait during a stall, and a replacement during an overload. viem must read the transaction and the block number before its rival is
final, and starts only after a null. So every hold of an unordered transaction leaves such a window, as viem's own three round trips do on Ethereum. The wait then ends with its timeout, not with a wrong result.

On a busy chain, viem may now also notice a replacement later. Each null makes it download blocks, which [collapsed the rate of wallets' payments after a pause](../decisions/wallet-recovery.md).
So a node ends at most 20 holds a second early for its busy chains, and none for a gap after an unfinalized nonce. The other holds run for their full time, and viem starts its search only then.

| Option for those | Objection |
|---|---|
| Hold only ordered transactions | After a null, viem polls the block number 4 times a second and downloads every block: 229 in a measured wait of 12 s. In an overload all wallets would, and one refused download makes the wait throw for a payment that then executes |
| Answer only the first request early | The polling starts all the same |
| Shorten the second | ethers, after a null, waits 4 s. Ordinary ordering delays would cause that |
| End the hold when a rival executes speculatively, and return the dropped transaction | It looks pending, and two further requests must still precede finality |

**Tests.** In `rpc-sending.test.ts`, "a held receipt ends while its replaced transaction can still be read" and "the receipt of a gapped transaction is not held" were seen to fail without their fixes.
The second sets `receipt_wait_ms` to ten minutes, so it measures no duration; it fails on 8b6a3d3. With "viem reports the replacement of a gapped transaction", which passes there too,
it replaces an expected failure that raced a replacement against a sleep of 100 ms. "A transaction that is cancelled at once" is expected to fail. So is one "cancelled on a busy chain",
which stands for an overload: forced transfers make blocks while the sequencers are stopped.

**Case.** The tester's `19-held-receipt-hides-replacement.mjs` exits 0.

**Cost.** After a stall of over a second, or if it asks while a lower nonce is missing, a wallet gets its receipt at its next poll.
