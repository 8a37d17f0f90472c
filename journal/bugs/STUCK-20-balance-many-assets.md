# STUCK-20: `balance` failed above 1,024 assets

A model tester of 8b6a3d3 (clients) found it, with the case `6-balance-fails-above-1024-assets.mjs`. The nodes refused the
request.

## Cause

The client asked for all assets in one proof.

## Fix

It asks for 1,024 at a time. The SDK reads one asset for each call.

## Test

`bin/interlane/tests/cli/client.rs`: `more_balances_are_read_than_one_proof_holds`. It fails without the fix. The case passes.

## Cost

None.
