# STUCK-27: a cancellation tried the forced route only once

A model tester of 8b6a3d3 (clients) found it, with the case `15-cancellation-forced-only-once.mjs`. Without sequencers, a ledger
outage of 7 s made both clients time out.

## Cause

A failure before the fee was signed ended the forcing, while the wait went on.

## Fix

Both try again in every retry interval. In Rust that is in `pay_forcing_fee`, which `resume --force` uses too.

## Test

`bin/interlane/tests/cli/retries.rs`: `a_cancellation_is_forced_again_after_the_ledger_has_failed`, and the test of that name in
`sdk/typescript/test/payments.test.ts`. It fails without the fix. The case passes.

## Cost

None.
