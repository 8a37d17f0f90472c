# WRONG-34: `status WALLET` said "no messages" for a pruned payment

Found by a model tester of the fix of WRONG-28. It exited 0 with an empty list while the wallet's payment was `sent`.

**Cause.** An empty list failed only if every chain lacked blocks, and the quiet ledger had pruned none.

**Fix.** One chain that lacks blocks fails an empty list.

**Test.** The last assertion of `missing_blocks_are_named_in_place_of_an_empty_list_or_a_drop`. It was seen to fail without the fix.

**Case.** The tester's `3-wallet-status-says-no-messages.mjs` exits 0.

**Cost.** On a pruned network, the command also exits 1 for a wallet that never had a message.
