# STUCK-82: the wait for the clocks after a start lengthens the view timeouts

**Found by** the simulator: seed 10520098, one of the 300 from 10520000.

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

It needs no second fault. After a stop of 24 s or more, four healthy simulated validators resumed after 25.3 s instead of 20 s.

**Fix.** The timeouts' factor is not raised for 20 s after a validator's start, if the newest committed entry was then over 5 s old. A new entry ends that. The guard of the clocks (WRONG-10) is unchanged.

A view lasts until a quorum has timed out, so running validators must keep their factor too. They learn of a peer's start from its query for its own votes. Each peer counts once between two finalizations, or a
faulty one could prevent the backoff for good.

| Delay after a stop of 30 s, with one empty disk | Before | Only the own start counts | Fix |
|---|---|---|---|
| Four validators restart, three simulated runs | 25.4 s | 20.1 s | 20.1 s |
| Two restart | 23.6 to 30.0 s | 25.0 to 30.0 s | 20.5 s |

On real processes on a heavily loaded machine, after a stop of 26 s with one empty disk, two restarted validators resumed after 31.5 s before the fix and 20.8 s with it, in one run each.
Four took 23.4 and 21.6 s before, and 21.3 and 23.0 s with it, which shows no difference.

**Rejected.** Counting the jump from the start instead of from the parent's application would weaken the guard for a parent that was proposed after the start. So with an uncommitted parent, the wait still
grows by the time until the first vote, up to its limit of 20 s. A signal from the application to the log would reach only the validators that refuse.

**Tests.** `wait_for_the_clocks_does_not_lengthen_the_timeouts_of_starting_validators` and `..._of_running_peers` allow 22 s, which the table's first column exceeds. `a_peer_that_repeats_the_query_of_its_start_does_not_keep_the_timeouts_short`
fails without the limit for each peer. `log_resumes_promptly_after_a_power_loss_with_an_uncommitted_block_and_a_rejoining_validator` replays the seed, and now passes.
So do 182 seeds: 120 from 10520000, 50 from 0 and 12 from 20000000.

**The replay is deterministic.** Before the fix, that test printed the same 58,922 debug lines on 1, 4 and 32 cores and with 64 compute threads, at a load average above 250. Only one machine was available.

**Cost.** If proposals do need longer timeouts after such a start, they get them up to 20 s later. A model tester measured that with 250 ms links and a stop of 7 s: 12 to 27.5 s, against 7.9 to 10.8 s before.
Shortening the 20 s to the stop's length minus 5 s was not built: in the trace above, the refusals outlast that. A faulty validator can add those 20 s once to each stop of over 5 s. If a peer starts twice during one stop, only its first start counts for the others.
