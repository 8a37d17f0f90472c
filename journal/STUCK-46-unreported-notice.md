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
