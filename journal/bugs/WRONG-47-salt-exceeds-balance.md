# WRONG-47: `createTransport` could not send a whole balance

Found by a model tester of PAY-43's fix, which caused it, with `2-salt-refuses-whole-balance.mjs`.

**Symptom.** An affordable transfer failed with "insufficient funds".

**Cause.** The salt raised the gas limit or fee cap whatever the sender's balance.

**Fix.** The salt is reduced to what the balance covers.

**Test.** "the salt never raises a transfer's cost above the balance" in `transport.test.ts`, which failed before the fix. The case passes.

**Cost.** One `eth_getBalance`, concurrent with the fill. A transfer that leaves almost nothing has fewer possible salts (PAY-43).

**Limits.** The account's unfinalized transactions are not subtracted, and viem's default fee multiplier is assumed. If endpoints disagree on the balance, the whole salt is added.
