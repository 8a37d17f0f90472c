# SEC-12: a forced flood starved a rollup

Found by a model tester of 8b6a3d3, of the stress part.

**Symptom.** 1,500 forced transactions delayed a rollup by 50 s at any priority fee, and incoming payments expired.

**Cause.** Validators ordered paid items up to the cap on uncommitted input, whatever the rollup's gas target.

**Fix.** A rollup's uncommitted paid items may declare half of the deliveries' gas window. Each origin has an equal share, which
its last item may exceed. Only paid items count: a window over all input would let a leader close the forced route.

**Test.** `paid_items_wait_for_their_gas_window_and_each_origin_has_a_share_of_it`. The tester's case
`stress/forced-flood-starves-rollup.mjs` passes. SEC-24's fix alone might achieve that, so a port gives each call its own payer.
It shows 68 s on 8b6a3d3, and passes. The variant with large logs under a memory limit was not run.

**Cost.** The window counts declared gas, and one origin's calls are served by arrival. So a flood from many accounts delays other
forced calls through the same node, also if it uses little of its gas. A restarted validator forgets the finalized part of the window.
The window caused STUCK-42.

**Seen failing.** A build with this fix disabled fails the test.
