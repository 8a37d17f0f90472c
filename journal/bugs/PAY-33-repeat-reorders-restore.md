# PAY-33: a sender that repeated its sends lost them at a restart

Found by a model tester of the fix of PAY-31. In a pool that was 91% full, one sender sent its 24 transactions again after 31 s. After a restart all were `evicted`.

**Cause.** One stored time both limited a record's age and ordered the restore. A repeat renewed it, so the sender came last, when the pool refuses new senders.

**Fix.** A record has two times. A repeat renews only the one for its age, and so does a replacement, which had the same effect.

**Test.** `a_repeat_or_replacement_keeps_the_time_of_the_first_admission`, seen to fail if a repeat renews both times. The earlier case `9-resend-does-not-renew-stored-transaction.mjs` still exits 0.

**Case.** The tester's `2-repeat-reorders-restored-pool.mjs` exits 0.

**Cost.** 8 bytes in each record. No release has written the earlier layout.
