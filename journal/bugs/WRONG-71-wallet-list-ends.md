# WRONG-71: an address's list ended at 400 messages, and the command line's at 100

**Found by** a model tester of 639ee01, with 450 payments from one address.

**Cause.** Both took a limit and no cursor.

**Fix.** A [cursor](../decisions/wallet-lists.md) across all chains.

**Test.** "The explorer and the command line page through all of an address's payments".
