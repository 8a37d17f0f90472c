# PAY-22: consecutive forced payments of the SDK took one nonce

A model tester of 8b6a3d3 (clients) found it, with the case `5-sdk-forced-payments-share-nonce.mjs`. Of five awaited calls that
paid a ledger fee, one or two paid the recipient.

## Cause

A forced payment takes the first nonce that is not final, and the call returned before its own was.

## Fix

A sender's forced calls run one at a time, and each returns once its transaction is final, as the Rust client's does. Skipping the
nonces in flight was rejected, since a forced transaction behind a lost one is skipped and its fee wasted.

## Test

`sdk/typescript/test/payments.test.ts`: "consecutive and concurrent forced payments are all made". It fails without the fix. The
case passes.

## Cost

A forced `sendMessage` waits for finality.
