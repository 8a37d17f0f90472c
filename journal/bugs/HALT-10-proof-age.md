# HALT-10: an idle chain proved against a header outside the proof window

Found by a model tester of 8b6a3d3 (governance). After `max_anchor_lag` was raised, nobody could deliver an idle chain's message.

**Cause.** A proof's header was reused for half of `max_anchor_lag`, which has no bound in `proof_window`.

**Fix.** It is reused for at most a quarter of `proof_window`. The one function serves both clients' proofs and relayers' deliveries.

**Test.** `an_idle_chain_proves_within_the_proof_window_although_the_anchor_lag_is_larger`. The tester's case `governance/raised-anchor-lag.mjs` passes.

**Cost.** None with the default limits.
