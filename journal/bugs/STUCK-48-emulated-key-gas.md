# STUCK-48: the token emulation ignored `new_key_gas`

Found by a model tester of the new rules, in STUCK-16's fix.

**Symptom.** With `new_key_gas` at 100,000, forge chose 364,891 gas for a contract's payments to seven new holders, which need 842,082.

**Cause.** The emulation charged a fixed price for each write.

**Fix.** Nodes show the price in one more slot, and the emulation charges it for a contract's new balance or allowance. forge still prices a contract's
own storage as Ethereum does, which no node can change, so that needs `--skip-simulation`.

**Test.** The end of `a_copy_of_a_tokens_code_and_storage_answers_like_the_token`, which fails with the fixed price. The tester's script passes.

**Cost.** The tokens' code hash under version 3 changed.
