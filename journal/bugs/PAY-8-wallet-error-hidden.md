# PAY-8: the SDK said that a browser wallet had sent nothing

A model tester of 8b6a3d3 (clients) found it, with the case `clients/sdk-browser-wallet-error-pays-twice.mjs`. The wallet sent the
transaction and reported -32000. The SDK threw an error that means "send again".

## Cause

After -32000 or -32602, viem's `sendTransaction` asks again by `wallet_sendTransaction` and throws only that request's error, here
4200. A user who rejected the second prompt would have had the same effect.

## Fix

The SDK makes the request itself, and tries the second method only if the wallet does not know the first. Cancellations use the
same function.

## Test

`sdk/typescript/test/payments.test.ts`: "a browser wallet's error after sending is not hidden by a second request". It fails
without the fix. The case passes.

## Cost

A client's `dataSuffix` is no longer appended for a JSON-RPC account. It never was for a local one.
