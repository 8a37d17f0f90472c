# WRONG-52: an address's newest messages had gaps among those of one block

A lead of a model tester of the clients, which a model developer reproduced on a devnet.

**Symptom.** An address had 40 payments from one block, and 3 later ones on another chain. The explorer's newest 25 omitted nonces 39, 35 and 33, and showed older ones.

**Cause.** It chose among equal timestamps by message id, but displayed them by nonce.

**Fix.** Both use the timestamp and then the nonce.

**Test.** "of an address's payments with one timestamp, the last ones are listed" in `explorer.test.ts`, seen to fail without the fix.

**Cost.** None.
