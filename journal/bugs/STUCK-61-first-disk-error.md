# STUCK-61: the disk alert misses a counter's first errors

**Found** by a model tester of the operator's tools, by reading.

**How it showed.** In `promtool`, a counter that appears with the value 3 and then stays there never fired `InterlaneDiskErrors`.

**Cause.** Each of these counters is exported from its first error on, and `increase()` needs an earlier sample.

**Fix.** The alert fires if a counter exists and does not equal its value of five minutes earlier. The other alerts on rare counters already test `> 0`, and the
alert on refusals is meant for five minutes of them.

**Test.** The last case of `alert-tests.yml`, which fails with the old rule. It also requires that the alert ends, and fires again.

**Cost.** None.

## Another lead of that tester

A sequencer that never leads follows only the chains that its key batches in the genesis. It was suspected to fail if a change gives that key another position.
`a_batcher_takes_the_position_of_the_leader_or_of_another_batcher` passes unchanged, in simulation and at a low load. It was not tried on real processes, or at a full input cap.
