# PAY-12: an executed forced payment gave `PaymentReplacedError`

A model tester of 8b6a3d3 (clients) found it, with the case `clients/sdk-forced-payment-reported-replaced.mjs`. The ledger
transaction that pays for the forcing lost its nonce, while a node had the payment.

## Cause

`sendCall` took every `PaymentReplacedError` for its own payment's.

## Fix

It now compares the hash, and reports any other as unresolved. `forceTransaction` and the Rust client's `pay_forcing_fee` already
kept the two transactions apart.

## Test

`sdk/typescript/test/payments.test.ts`: "a forced payment is unresolved if its ledger transaction is replaced". It fails without
the fix. The case passes.

## Cost

None.
