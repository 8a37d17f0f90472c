# STUCK-58: an unaffordable concurrent payment blocked its account

Found by a model tester of the clients, with `5-refused-payment-blocks-account.mjs`.

**Symptom.** Of two concurrent `sendMessage` calls for 60% of the balance, the second was signed and refused. Later payments waited behind its nonce for 3 minutes.

**Cause.** The check before signing ignored the process's own unfinalized payments. A refusal after signing proves nothing, so the payment rightly keeps its nonce.

**Fix.** In its turn to sign, a payment must fit the balance together with the limits of the earlier ones, which is the nodes' rule. If it does not, those get two retry intervals
to become final, because they usually cost less. Then it fails, unsigned.

**Test.** "of concurrent payments, one that the balance no longer covers is not signed" in `payments.test.ts`, which failed before the fix. The case passes.

**Cost.** Such a payment holds up the account's next ones for that time. Another process's payments, and tokens, are not counted; a token payment without funds reverts, and so blocks nothing.
