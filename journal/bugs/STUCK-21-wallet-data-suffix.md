# STUCK-21: a browser wallet's payment with appended data was never found

A model tester of 8b6a3d3 (clients) found it, with the case `8-sdk-wallet-data-suffix-unresolvable.mjs`. An executed payment
stayed unresolved.

## Cause

viem appended the client's `dataSuffix`, and the search needed equal data.

## Fix

Since PAY-8 the SDK appends nothing. A wallet may, so a payment without signed bytes is matched by its data as a prefix, which
ends in its random bytes.

## Test

`sdk/typescript/test/payments.test.ts`: "a browser wallet's error after sending is not hidden by a second request". It fails
without the fix. The case passes.

## Cost

None.
