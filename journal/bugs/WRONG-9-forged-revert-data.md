# WRONG-9: the SDK believed one endpoint's revert data

A model tester of 8b6a3d3 (clients) found it, with the case `clients/sdk-transport-believes-revert-data.mjs`. With a forged
`OffchainLookup`, viem requested the endpoint's URL and returned `true` for a reverting call.

## Cause

Refusals were compared by code alone, because correct ones can hold the node's time.

## Fix

They are compared by code, data and text. If no two are equal, the median of those with one code and selector is used, and never
an `OffchainLookup`. The Rust client follows no lookups; among refusals with one code it prefers the most frequent text.

## Test

`sdk/typescript/test/endpoints.test.ts`: "one endpoint chooses neither the data nor the text of a revert". It fails without the
fix. The case passes.

## Cost

A third request when refusals differ.
