# PAY-2: a restarted node gave an old pending nonce

Found by a model tester of 8b6a3d3 (connectors). An equal payment then had the bytes of an earlier one, and got its receipt.

**Cause.** Readiness covers committed blocks only. The pool was lost, and the ordered blocks were not yet executed again.

**Fix.** `eth_getTransactionCount` at `pending` and `eth_fillTransaction` wait until the inputs that are on the base layer at the call have been executed.
That holds always, so it also covers pauses and replays. Readiness is unchanged, because finalized answers are right meanwhile.

**Test.** `the_first_pending_nonce_after_a_restart_counts_uncommitted_blocks`, seen to fail without the wait. The tester's case `connectors/stale-pending-nonce-after-restart.mjs` passes.

**Cost.** These calls take as long as execution lags, and give -32002 after 2.5 s.
