# STUCK-39: the gateway took ordinary payloads for token transfers to address zero

Found by a model tester of the core, as a regression of LOSS-13's fix.

**Symptom.** A contract's `sendMessage` with `abi.encode(originalSender, data)` reverted with `InvalidRecipient` if `data` began with 20 zero bytes.

**Cause.** Any payload that decoded loosely as `(bytes, bytes, uint256)` counted as a bridge's.

**Fix.** The payload must be exactly that encoding, and one of the transaction's last 16 logs must be a `Transfer` of that amount from that holder.
A bound of 20 bytes on the recipient was rejected: it still matches empty data, and misses a padded address, whose tokens are lost.

**Test.** `payload_that_only_resembles_a_token_transfer_to_zero_is_sent`. The tester's script and LOSS-13's test pass.

**Cost.** A token that takes another amount than it sends, or emits over 15 logs in between, is not protected from address zero.

**Seen failing.** A build with this fix disabled fails the test.
