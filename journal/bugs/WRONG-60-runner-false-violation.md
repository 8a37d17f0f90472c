# WRONG-60: the workload runner reported violations that had not happened

**Found by** a model developer, in an overloaded run of `lanvale.toml` in wallet mode for [the time budget](../decisions/time-budget.md).

**Symptom.** The safety check counted 20 violations of `final_results_persist`. In all five examples that the report keeps, a wallet had read a reverted delivery. The audit found nothing.

**Cause.** The drain can end while a subscription lags, so the runner skips a response that reports more results than the record has. But it counted a recorded return as a result even if the
destination's subscription had not yet reported the delivery. A wallet's correct receipt for that delivery then contradicted a record that had none.

**Reproduction.** Two more overloaded runs did not show it. Dropping the runner's own packets to the verifiers and to one operator of `smoke.toml --time-scale 4`, while the wallets kept their
connections, gave 58 violations. With the fix it gave none, and a trace showed 74 responses in the new branch. The first run's record was not kept, so its 20 are explained by their kind only.

**Fix.** With only the return in the record, the delivery that this return states agrees with it. Any other outcome is still a violation, and the run still fails `everything-resolves`.
The delivery's block number has nothing to be compared with then, as for any result that no subscription has reported.

**Failed attempt.** The first fix accepted both a reverted and an expired delivery, which a model tester found by reading.

**Rejected.** Skipping every response whose delivery is not in the record would also accept an execution of a returned message.

**Test.** `a_return_whose_delivery_no_subscription_has_reported_contradicts_only_other_outcomes` fails without the fix.

**Cost.** None.
