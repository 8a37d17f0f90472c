# STUCK-26: `createTransport` gave up on a held receipt

A model tester of 8b6a3d3 (clients) found it, with the case `14-transport-times-out-held-receipt.mjs`. In a stall on a network
with pruning, viem's `waitForTransactionReceipt` rejected.

## Cause

The SDK allowed for a hold of 1 s, and a node holds a receipt for 8 s if it got the transaction.

## Fix

The request's timeout allows for 8 s. Another endpoint is still asked after 1 s. The Rust client asks for a receipt only once its
nonce is used.

## Test

`sdk/typescript/test/endpoints.test.ts`: "a receipt that a node holds for seconds does not time out". It fails without the fix.
The case passes.

## Cost

A hung endpoint fails a receipt request after 13 s instead of 6.
