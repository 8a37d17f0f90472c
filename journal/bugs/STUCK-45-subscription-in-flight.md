# STUCK-45: with retention, a destination refused a subscription to a message in flight

Found by a model tester of the fixes after `8b6a3d3`. All four nodes answered 4444.

**Cause.** The fix of STUCK-6 refused every unknown id on a node that lacks blocks, and a destination knows no message before its delivery.

**Fix.** The subscription is accepted. Its first item has the status `unknown` and `earliestBlock`, so it is neither silent nor refused, and later steps follow.

**Test.** `a_subscription_to_a_message_that_a_missing_block_may_hold_says_so_and_continues`, which replaces STUCK-6's test of the refusal, and was seen to fail without the fix.

**Cases.** The tester's `8-message-subscription-refused-with-retention.mjs` exits 0, and so does STUCK-6's case.

**Cost.** That item lacks the other fields of a status. The Rust client takes it as the end of the subscription and polls, as it did after the refusal.
