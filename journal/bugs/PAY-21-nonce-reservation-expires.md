# PAY-21: the SDK reused the nonce of a pooled transaction

A model tester of 8b6a3d3 (clients) found it, with the case `4-sdk-nonce-reservation-expires.mjs`. With ordering stalled and one
endpoint unreachable, two equal transfers 2 s apart had one hash.

## Cause

A reservation lasted one retry interval, after which two endpoints that had never seen the transaction decided.

## Fix

A transaction for which the transport has returned a hash keeps its nonce, and is submitted again when the nodes offer that nonce.
Only their refusal frees it. A `sendMessage` payment keeps its nonce while any node has it. One that all have lost is not revived:
it has unique bytes, so its replacement is reported. The same holds for the Rust client.

## Test

`sdk/typescript/test/transport.test.ts`: "an acknowledged transfer keeps its nonce after the retry interval, and is submitted
again", and `payments.test.ts`: "a payment that a node holds keeps its nonce after the retry interval". It fails without the fix.
The case passes.

## Cost

The transport remembers its last 10,000 transactions.
