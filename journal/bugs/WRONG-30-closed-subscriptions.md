# WRONG-30: an unready node closed a connection that had healthy subscriptions

Found by a model tester of the fixes after `8b6a3d3`. viem's watcher reported deposits 1, 2, 7 and 8 of eight, because a second watcher started during an outage.

**Cause.** The fix of STUCK-3 closes the connection of a request to subscribe after 8 s without readiness. viem then subscribes again from the head.

**Fix.** The request is held for as long as the connection has a running subscription. The only other close is for a subscription that lacks its next block,
where there is no other signal that libraries notice.

**Test.** `a_held_request_to_subscribe_does_not_end_the_other_subscriptions`, seen to fail without the fix.

**Case.** The tester's `5-subscription-closes-connection-loses-logs.mjs` exits 0, and so does STUCK-3's case.

**Cost.** Each held request takes one of its connection's 256 concurrent calls.
