# WRONG-51: a destination's lying node made `interlane_waitForOutcome` stale

Found by a model tester of the core, with the case `2-stale-remote-outcome.mjs`. The destination's operator replayed its answers from before a payment. Of 40 calls to a correct node of the source, 7 said
`sent`, up to 20 s after the execution, and 11 had the outcome proof of the previous payment.

| Cause | Fix |
|---|---|
| Outcomes were accepted under any header that the node still held, and counted as current | An answer whose header is over `max_anchor_lag` blocks older than the requested one is ignored. A correct node's is at most half as old, also on `8b6a3d3` |
| The first outcome proof that decoded was passed on unchecked | The Rust client's `Verifier` checks it, and the next node is asked if it does not decide that nonce |

**Tests.** `replayed_outcomes_are_ignored_once_they_are_old` and `the_outcome_proof_of_an_earlier_message_is_not_passed_on`, each seen to fail without its check.

**Case.** The tester's case exits 0, with 40 of 40 calls `executed`.

**Cost.** With `includeProofs`, each message to a chain that the node does not host takes a check of a certificate on a compute thread; its time was not measured. The `rpc` crate depends on `client`.
A lying node can still delay an outcome by `max_anchor_lag` blocks, about 2 s, on top of the 3 s for which an answer counts as current.
