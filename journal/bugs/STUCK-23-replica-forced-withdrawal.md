# STUCK-23: a replica with an upstream could not force a withdrawal's delivery

**Found by** a model tester of the clients of 8b6a3d3. `interlane_forceDelivery` answered "this replica does not follow chain 42000".

**Cause.** The upstream looked up the delivery's consumer among its own chains, and no replica hosts the ledger.

**Fix.** A forced delivery goes to the validators, so the upstream passes it on whatever its consumer. `interlane_submitDelivery`
still needs the chain, whose batchers it calls.

**Test.** `replicas_of_one_rollup_pass_on_deliveries_and_outcome_queries` now also forces a withdrawal. It was seen to fail without the fix.

**Case.** The tester's `10-follower-refuses-forced-withdrawal.mjs` exits 0.

**Cost.** None.
