# STUCK-32: a relayer kept returning to a slow batcher

**Found by** the test `slow_batcher_costs_no_more_than_a_dead_one`, once a change to the log had shifted the simulation's schedule.

**Symptom.** With a batcher that runs for 50 ms in every 450, a payment took 703 ms against a limit of 657. Two of seven seeds showed it.

**Cause.** A timeout both marks the batcher as failed until one probe succeeds, and starts a comparison with the others. The comparison's result was dropped while the
batcher was marked, so one lucky probe ended the mark, and the next delivery timed out again.

**Fix.** The batcher is avoided until both recoveries are complete. The test is unchanged.

**Cost.** After a timeout, a relayer can return to its preferred batcher four probes later.
