# SEC-3: an idle connection kept its largest answer

**Found by** a model tester of `8b6a3d3` under stress, with the case `stress/idle-connections-retain-answers.mjs`.

**Symptom.** 400 idle HTTP connections held 2.4 GiB.

**Cause.** Our connection wrapper did not offer vectored writes, so hyper copied each answer into a buffer that never shrinks.

**Fix.** The wrapper writes vectored, and hyper queues the answer itself.

**Test.** `hyper_sends_an_answer_without_a_copy` failed without the fix.

**Cost.** None.
