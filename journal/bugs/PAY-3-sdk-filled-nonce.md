# PAY-3: equal transfers over `createTransport` vanished

A model tester of 8b6a3d3 (clients) found it, with the case `clients/sdk-sequential-transfers-vanish.mjs`. 2,000 equal, awaited
successes made 1,992 transfers.

## Cause

viem takes its nonce from `eth_fillTransaction`, and the transport applied its reservations only to `eth_getTransactionCount`. Two
endpoints that lacked the last transaction gave its nonce again, so viem signed the same bytes.

## Fix

Both methods now get the nonce from one function, `fetchPendingNonce`. No other method of the transport returns a nonce to sign
with. The Rust client signs with entropy, so its equal requests never share a hash. PAY-21 is the same loss after a reservation
expires.

## Test

`sdk/typescript/test/transport.test.ts`: "consecutive equal transfers are distinct, although the endpoints lag". It fails without
the fix. The case passes.

## Cost

One more round trip for each `sendTransaction` without a nonce.
