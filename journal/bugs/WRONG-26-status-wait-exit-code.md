# WRONG-26: `status --wait` exited 1 at a timeout

A model tester of 8b6a3d3 (clients) found it, with the case `16-status-wait-timeout-exits-1.mjs`. A script could not tell a
pending payment from one that can never execute.

## Cause

Only the wait for a pooled transaction marked its error as unresolved.

## Fix

The waits for a pending message's receipt, for an outcome and for `--relay` do so too.

## Test

`bin/interlane/tests/cli/status.rs`: `a_wait_that_times_out_leaves_the_payment_unresolved`. It fails without the fix. The case
passes.

## Cost

None.
