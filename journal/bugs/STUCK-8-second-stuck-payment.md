# STUCK-8: the second of two stuck payments could not be forced or cancelled

A model tester of 8b6a3d3 (clients) found it, with the cases `clients/cli-force-ignored-for-recorded-payment.mjs` and
`clients/sdk-cancel-not-forced-behind-pooled-nonce.mjs`. Without sequencers, both timed out.

## Cause

A rollup skips a forced transaction behind an unused nonce, and neither path dealt with the nonces below its own.

## Fix

Both first force empty transfers for those nonces, one after another. Signing the payment anew with the lower nonce was rejected,
because the recorded one would then execute too. `--force` now names each nonce that it replaces, whose silence KNOWN-2 lists.

## Test

`bin/interlane/tests/cli/retries.rs`: `the_second_of_two_stuck_payments_is_forced`, and the last test of
`sdk/typescript/test/payments.test.ts`. It fails without the fix. Both cases pass.

## Cost

The lower payments are cancelled, for one ledger fee each.
