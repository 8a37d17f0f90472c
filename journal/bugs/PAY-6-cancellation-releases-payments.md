# PAY-6: a cancellation made blocked payments execute

A model tester of 8b6a3d3 (clients) found it, with the cases `clients/sdk-cancel-releases-gapped-payment.mjs` and
`clients/cli-cancel-releases-lower-payment.mjs`. The transfer that filled a nonce gap released the payments behind it.

## Cause

A pool replaces a transaction only while it is behind a gap. The SDK submitted its transfers in ascending order, and the Rust
client replaced only the highest nonce first.

## Fix

Both now hand every transfer to every endpoint, highest nonce first, and wait for the answers. Unavailable endpoints are tried
again for one retry interval. A browser wallet is asked in the same order. A node that the client cannot reach for that long keeps
its copy, and payments above the cancelled nonce are left alone; the result of the cancellation is proved either way.

## Test

`bin/interlane/tests/cli/retries.rs`: `a_cancellation_releases_no_payment_from_behind_a_nonce_gap`, and the test of that name in
`sdk/typescript/test/payments.test.ts`. It fails without the fix. Both cases pass.

The fix of KNOWN-3 later outdated their setup, because a restart no longer empties the pools. Their ports delete `rpc/transactions`
while the nodes are down, and change nothing else. Both ports exit 0, and exit 1 on 8b6a3d3.

## Cost

One round trip for each nonce, and up to one retry interval if an endpoint is down.
