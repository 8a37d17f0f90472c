# STUCK-82: the wait for the clocks after a start lengthens the view timeouts (open)

**Found by** the simulator: seed 10520098, one of the 300 from 10520000. It was not tried on real processes.

**Symptom.** "no validator has sent a block for 30 s, at finalized height 21". Faults 0 to 3 suffice. Two of four validators have full disks for 7 s, and then all
lose power. One returns from a backup, and may not vote before the next finalization, so every view needs the other three.

**Cause.** A trace of the replay shows this, in virtual time:

| Time | Event |
|---|---|
| 1.7 s | The log stops. The block of view 31 is notarized, and not committed |
| 9.6 s | All validators start |
| 11.4 to 16.3 s | Three leaders propose nothing, and one validator rejects the proposal of view 42. `TimeoutBackoff` takes these views for slow ones. The library's budget of early skips is probably spent, since each lasts until its timeout |
| 16.3 to 38.7 s | Views 42, 43 and 44 last 8, 8 and 6.4 s. The proposal of 43 builds on that of 42, and the leader of 44 is the validator that does not vote |
| 38.8 s | View 45 is finalized |

The timing of the refusals matches `BlockClock::is_unconfirmed_jump`. It subtracts the time since the parent was applied, and a validator applies an uncommitted parent only when it
first proposes or verifies a child. So each validator measures another jump, all above the length of the stop, and one still refuses when two accept.

**Extent.** With the audit's timeout and the simulator's recovery timeout raised to 300 s in a scratch build, the seed passes every check. The log resumes by itself 29 s after the start.

**Not attempted.** Counting from the start instead of from the parent's application would weaken the guard against clocks that are ahead (WRONG-10) for a parent that was proposed after the
start. Keeping the backoff at 1 during that wait needs a new signal from the application to the log.

**Test.** `log_resumes_promptly_after_a_power_loss_with_an_uncommitted_block_and_a_rejoining_validator` replays the seed, and is expected to fail. A change to the order of tasks can make the seed
pass without a fix. The test then needs another seed.
