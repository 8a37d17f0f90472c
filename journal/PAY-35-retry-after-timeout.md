# PAY-35: a retry right after a timeout is refused as a repeated send

**Found by** a model tester of the fix of PAY-34, which caused it, with the case `2-retry-after-timeout-is-refused.mjs`. A synchronous send timed out after
300 ms, and its immediate retry got -32003. The payment executed. The nonce must have been read twice.

**Cause,** by reading. `eth/sending.rs` keeps an admission's record for a second, even if that call has ended without a receipt.

**Open, and not attempted.** Removing the record when its call ends with error 4 should still refuse concurrent calls. The fix of PAY-34 stays, because
a vanished payment is worse than an error that names the hash. "A synchronous send can be repeated at once after its timeout" is expected to fail.
