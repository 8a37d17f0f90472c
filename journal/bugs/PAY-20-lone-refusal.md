# PAY-20: `createTransport` reported one endpoint's refusal

A model tester of 8b6a3d3 (clients) found it, with the case `3-transport-believes-lone-refusal.mjs`. With slow correct endpoints,
viem threw `InsufficientFundsError` for transfers that executed.

## Cause

A submission stopped waiting for slow endpoints after one reply of any kind.

## Fix

It now stops only after two admissions or two refusals. A refusal that no second endpoint shares is error 4 without its text, from
which viem would derive a definite error. The Rust client never ends a wait at a refusal.

## Test

`sdk/typescript/test/transport.test.ts`: "one fast refusal does not outweigh slow admissions". It fails without the fix. The case
passes.

## Cost

A submission waits for the second endpoint.
