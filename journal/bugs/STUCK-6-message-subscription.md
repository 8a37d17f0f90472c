# STUCK-6: a message's subscription was silent on a node that lacks its blocks

Found by a model tester of 8b6a3d3 (history). It was accepted, and sent nothing.

**Cause.** An unknown id counted as a message that is yet to be sent.

**Fix.** The subscription confirms the absence as `interlane_getMessageStatus` does, and so gives error 4444.

**Test.** `a_subscription_to_a_message_that_a_missing_block_may_hold_is_refused`. The tester's case `history/message-subscription-silent.mjs` passes.

**Cost.** Such a node also refuses the id of a message that has yet to reach its chain.

That cost was STUCK-45, whose fix replaced the error by a first item with the status `unknown`.

Since a rebuilt node copies its blocks (LOSS-4), the case no longer reaches its gap. Its port has a retention of 1 s instead of a week, and passes. It was not run on 8b6a3d3.
