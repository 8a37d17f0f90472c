# PAY-39: a long halt made a restarted node drop its acknowledged payments

Found by a model tester of large networks, with the case `1-halt-expires-restored-pool.mjs`. The operator was back after 5 s and the validators after 640 s, and all 10 payments were `dropped`.

**Cause.** A stored transaction's age was taken when its chain became ready.

**Fix.** It is taken at the process's start. The timeout for a chain that the node does not host had the same mistake, and now runs only while the node is ready.

**Test.** `a_wait_for_the_network_does_not_count_toward_the_age_of_a_restored_transaction`, seen to fail without the fix.

**Case.** The tester's case exits 0.

**Cost.** None.
