# A failed lookup of old state could abort a node

Found by reading, while tracing was built on old state.

A reader of old state answers zero from its first failure on, such as its 10,001st key, and its caller then discards the result. If that failure fell between a contract's
account and its code hash, the EVM asked the code store for hash zero, which panicked. One `eth_call` at an old block could arrange that.

On an old state, hash zero is now empty code. `a_lookup_of_old_state_that_fails_between_an_account_and_its_code_does_not_panic` covers it. No release has old state.
