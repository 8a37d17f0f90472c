# STUCK-62: a planned restart during a poll ended an ethers listener

Found by a model tester of the first fix of WRONG-41, with the case `2-restart-ends-ethers-listener.mjs`. After 8 restarts, 11 of 40 listeners had stopped.

**Cause.** An interrupted poll ended the filter, and ethers never installs one again.

**Fix and cost.** Those of WRONG-41: the filter stays, and an exit waits for running polls. The test is that of WRONG-44.

**Case.** The tester's case exits 0.
