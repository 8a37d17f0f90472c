# PAY-41: a transaction that was dropped during a restore's retry executed after the next restart

**Found by** a model's reading of the fix of [PAY-31](PAY-31-restored-transactions.md), and reproduced on real processes.

**Symptom.** An operator restarted while the storage nodes were paused, so it kept retrying one transaction whose funding it could not execute. Meanwhile it evicted two others and reported them as dropped. After another restart, both executed.

**Cause.** Until a chain's restore had ended, the transaction log took all of its transactions for pooled, and wrote no drop.

**Fix.** A known drop is written at any time. Only a transaction of which the pool knows nothing waits for the restore.

**Test.** "A transaction that is dropped while another is retried stays dropped after a restart", in `rpc-unfinished-restore.test.ts`, fails without the fix.

**Cost.** None. As at any other time, a drop is stored within a second after it is reported.
