# PAY-35: a retry right after a timeout is refused as a repeated send

**Found by** a model tester of the fix of PAY-34, which caused it, with the case `2-retry-after-timeout-is-refused.mjs`. A synchronous send timed out after
300 ms, and its immediate retry got -32003. The payment executed. The nonce must have been read twice.

**Cause.** `eth/sending.rs` kept an admission's record for a second, even if that call had ended without a receipt.

**Fix.** One record for each hash replaces the three of the two methods. It counts the calls that are active, and has the time of the last success. A call that ends with
an error or is cancelled leaves nothing. The same change ends PAY-34 and PAY-36.

**Tests.** "A synchronous send can be repeated at once after its timeout" in `rpc-sending.test.ts`, seen to fail without the fix. It now stops the sequencers, so its
first call always times out. `a_send_is_a_repeat_while_another_is_active_and_for_a_second_after_its_success` has the exact times.

**Cases.** The tester's case exits 0, and so do those of PAY-30, PAY-32 and PAY-34.

**Cost.** An equal payment that arrives after the first one's call has timed out is taken for its retry. The two are the same requests (`PAY-25-repeat-read-as-low-nonce.md`).
