# STUCK-84: the Rust client never submitted a transaction over a slow link

Found by a model tester of the clients, with `1-slow-endpoints-never-get-payment.mjs`. 8b6a3d3 does not have it.

**Symptom.** With round trips of over 1.5 s to every endpoint, `send`, `resume` and `cancel` exited 3 at their timeout, and no node had the transaction.

**Cause.** Each submission was cancelled after one retry interval. It checks the endpoint's identity first, so it ended before the bytes were sent.

**Fix.** An attempt runs to its end, and the next one starts no earlier than a retry interval after its start. Each request has its own timeout, and hedging covers a hung endpoint.

**The same mistake elsewhere.** [STUCK-85](STUCK-85-slow-link-never-relays.md). The client's other timeouts are the caller's, or limit a hint that polling backs up. The SDK lets its submissions finish, and its relay has no such timeout.

**Test.** `a_payment_is_submitted_over_a_slow_link` timed out with the program from before the fix. The case, at 1,800 ms, pays in 14 s.

**Cost.** If every endpoint hangs, the next attempt follows the request timeout of 5 s instead of the retry interval.
