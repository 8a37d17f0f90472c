# STUCK-46: a postponed set of verifiers was not reported

Found by a model tester of the new rules, as a cost of KNOWN-4's fix.

**Symptom.** After a revocation, a second verifier stopped, and the scheduled successor never took effect. `change submit` had named a height, and no log told why.

**Cause.** The notice pauses while a minority can stop the rollup and it does not commit. That is intended: a verifier that is lost cannot be told from one
that blocks withdrawals for the governors, and even one added key gives them a threshold with that verifier. But nothing reported it.

**Fix.** Validators log each extension with its remedy, `change submit` says that new verifiers can be postponed, and the procedures wait for the registry instead
of the delay. The remedy is a freeze and new verifiers with f+1 validators' signatures, which takes effect at once. The pause itself stays, so
the tester's script, which waits for the successor without that step, still fails.

**Test.** `new_verifiers_wait_while_a_revocation_keeps_users_from_withdrawing` checks the list from which validators log. The printed lines have no test.

**Cost.** As in `KNOWN-4-keys-and-symbols.md`. It also applies to a rollup that was set up with 2 of 2, 3 of 3 or 3 of 4 verifiers.

## The pause is still open

A rollup with fewer than its threshold of verifiers commits nothing (L2), and new verifiers need a notice in which users can withdraw (S3). A lost verifier and one that is silent for the
governors leave the same log, so any rule that ends the notice for the first ends it for the second. Bounding the pause only makes that theft wait longer. Another party must therefore
consent, which is the freeze with f+1 validators.

That remedy was run on real processes: the notice moved from height 410 to 610, a validator logged why, and after `freeze`, `set-verifiers` and `resume` in one change, the waiting deposit
executed within 5 s. `a_freeze_installs_the_successor_whose_notice_a_lost_verifier_has_paused` checks it in settlement.
A remedy is no fix, so the pause is a known issue. `a_successor_takes_effect_while_a_second_verifier_is_lost` is expected to fail.
