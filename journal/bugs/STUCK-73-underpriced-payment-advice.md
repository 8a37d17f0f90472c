# STUCK-73: a payment signed before a raise of the fees timed out on every repeat, with advice to resume it

**Found by** a model tester of the operator's tools, as a lead.

**Symptom.** With the sequencers paused, `interlane send` signed a fee cap of 157 and timed out. The minimum then rose from 100 to 1,000. Three repeats
exited 3 and advised `resume` or `cancel`, although only `cancel` can help. The cause was only in a parenthesis at the end.
The SDK's `resumePayment` gave the same advice.

**Cause.** A repeat submits the recorded bytes, which every pool refuses. No refusal may end the wait, because a node that has the bytes can submit them
once the price falls. A forced transaction is skipped without any refusal, so with `--force` the error named no cause.

**Fix.** After such a timeout, both clients say that the fee cap is below the base fee, and to cancel and then send again. The Rust client compares
the cap with `eth_baseFee` once it has forced a transaction. Only the text changes, so a node's false report can cause at most a needless cancellation.

Signing the nonce again with a higher cap would finish the payment, but two versions could then execute in each other's place. Records and every
verdict assume one live hash, so a mistake there would pay twice. It was not tried.

**Tests.** `a_repeated_payment_with_an_outdated_fee_cap_names_the_cause_and_the_remedy`, and "a resumed payment with an outdated fee cap names the cause
and the remedy" in `fees.test.ts`. Both failed without the fix. In the case above, the repeats now name the remedy, and it works.

**Cost.** One more request for each forced transaction. The user still waits for the timeout, and then cancels.
