# WRONG-33: a halt made the pool drop a forcing call

Found by a model tester of the fixes after `8b6a3d3`. After a halt of 200 s, a call into a healthy rollup was `dropped`, and then executed. The reason's false text is WRONG-32.

**Cause.** The timeout that frees the nonce of an unordered call included the halt. Timers do not fire while a node is unready, so the first one after it dropped the call.

**Fix.** The time for which the sender's timer was overdue does not count.

**Tests.** `a_halt_does_not_count_toward_the_timeout_of_a_forced_call`, seen to fail without the fix. `forced_call_that_validators_do_not_order_frees_its_nonce`
fired its timer only three times in 40 s, which now reads as a halt. It fires it in every second, and expects the drop within 20 s.

**Case.** The tester's `4-halt-expires-forcing-call.mjs`, a race that the tester saw in 2 of 4 runs, exited 0 in 3 of 3 runs.

**Cost.** A call into a stopped rollup holds its nonce longer, by the time for which the node was unready.
