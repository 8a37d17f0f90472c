# SEC-14: one sequencer's previews exhausted the verifiers

**Found by** a model tester of lying nodes on 8b6a3d3. 670 previews of one slow batch took 700 threads and 1.5 GiB on each verifier.

**Cause.** Each preview displaced the last and started a job, and a running job cannot be cancelled.

**Fix.** A chain has one permit for jobs that begin with a preview, which the job holds until it ends. Input from the base layer needs
none, and a waiting preview starts as soon as it is ordered. The same mistake let a running job append a slow preview, behind which its
ordered blocks waited; it now appends only previews of at most 50 million declared gas. That part has no test. The ban of
[SEC-26](SEC-26-false-previews.md) limits how often a sequencer can start such a job.

**Test.** `a_preview_waits_for_the_job_of_the_preview_that_it_displaced`, seen to fail without the fix.

**Case.** The tester's `byzantine/previews-exhaust-verifiers.mjs` exits 0: after 1,151 previews no node has more than 38 MiB or 88 threads.

**Cost.** While a displaced job runs, its chain executes no preview. A large preview takes a job of its own. Not measured.
