# HALT-15: a restarted verifier loaded its state at idle priority to the end

Found by a model tester of the fixes after `8b6a3d3` (operations).

## How it showed

Two of three verifiers restarted on a core that one ordinary process kept busy. With 500,000 accounts the rollup committed nothing for 91 s,
against 5.8 s at normal priority.

## Cause

A recovery chose the priority once for each job, and building or loading a state is one job. An unprivileged thread cannot leave `SCHED_IDLE`.

## Fix

While a background job of a recovery runs, the node checks its priority every 100 ms. Once that rises, the job starts again on a normal
thread, and the first result counts.

## Elsewhere

Verifying a snapshot and recovering a replay's senders had the same defect, and use the same function. A backfill stays at idle priority,
because no commitment waits for it.

## Tests

`a_starved_background_job_starts_again_once_its_priority_rises` tests the new function, and fails if that never starts a second attempt. The tester's script passes: the payment is final 5.2 s after the restart.

## Cost

The abandoned attempt runs to its end at idle priority, so up to four chains' states are in memory twice meanwhile.
