# STUCK-14: `--amount max --priority-fee` failed

A model tester of 8b6a3d3 (clients) found it, with the case `clients/cli-max-with-priority-fee.mjs`. It exited 1 with
"insufficient funds".

## Cause

The fee was estimated for the whole balance, and an estimate with fee fields needs funds for gas too.

## Fix

It is estimated for 1 wei. The existing margin of a sixteenth covers the longer amount.

## Test

`bin/interlane/tests/cli/payments.rs`: `the_whole_balance_is_sent_with_a_priority_fee`. It fails without the fix. The case passes.

## Cost

None.
