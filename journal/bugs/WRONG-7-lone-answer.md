# WRONG-7: the SDK believed the only endpoint that answered

A model tester of 8b6a3d3 (clients) found it, with the case `clients/sdk-transport-believes-lone-answer.mjs`. Three endpoints
answered 4444, and the fourth one's invented balance was returned.

## Cause

Pruning counted as a failure, and the last working endpoint was trusted (also in KNOWN-2).

## Fix

A lone answer now gives the others' 4444, or an `EndpointError` if the chain has three endpoints or more. Exceptions are a
receipt, which is checked against its proof or is null, and a gas estimate or price, which can only get a transaction refused or
reverted. The existing test "a fast liar does not win because the other endpoints once timed out" accepted the lone answer in its
setup, and now expects the error there.

## Test

`sdk/typescript/test/endpoints.test.ts`: "one endpoint is not believed because the others have pruned or failed". It fails without
the fix. The case passes.

## Cost

Reads through `createTransport` need two endpoints that have the data.
