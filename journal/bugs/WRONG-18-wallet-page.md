# WRONG-18: one old message failed a wallet's page

Found by a model tester of 8b6a3d3 (RPC). The whole page was error 4444.

**Cause.** A message from below `earliestBlock`, whose delivery a snapshot had skipped, passed its error on.

**Fix.** It is left out. A page is complete only from the `earliestBlock` that it names.

**Test.** `a_message_below_the_earliest_block_does_not_fail_a_wallet_page`. The tester's case `rpc/wallet-page-fails.mjs` passes.

**Cost.** None known.
