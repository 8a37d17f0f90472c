# STUCK-42: a stopped rollup blocked the ledger accounts that forced into it

Found by a model tester of the core, as a regression of SEC-12's fix.

**Symptom.** With a rollup's verifiers paused, 17 large forced transactions kept a user's forcing call from being ordered, and so its later deposit.

**Cause.** Only a commitment freed the gas window of paid items.

**Fix.** Paid items also leave the window after 5 s, a finality wait, and eight times their duration at the gas target. A rollup that executes an
eighth of its target therefore still keeps up with them. At the cap on forced input the account was blocked even before SEC-12, so a ledger node also
drops a forcing call that has not been ordered for its gap timeout, 3 minutes, as `expired`.

**Tests.** `gas_window_of_a_stopped_rollup_opens_again` and `forced_call_that_validators_do_not_order_frees_its_nonce`, which fail with the fixes disabled. The tester's script passes.

**Cost.** A flood can fill a stopped rollup's cap on forced input, in about nine minutes by default. A call that waits 3 minutes behind a flood must be sent again, and
validators can still order a dropped one for `proof_window` blocks, unless another transaction takes its nonce.
