# STUCK-1: the SDK could not read a registry with scheduled fees

A model tester of 8b6a3d3 (governance) found it, with the case `governance/sdk-scheduled-fees.mjs`. During the notice of a price
increase, no added asset could be read or sent.

## Cause

The SDK's decoder had 6 of the 11 registry operations.

## Fix

It has all of them. A Rust test derives a vector from every tag that decodes, so a new operation fails that test until the vector,
and then the SDK, has it.

## Test

`crates/client/tests/registry_vector.rs`, and `sdk/typescript/test/formats.test.ts`: "a registry with every kind of scheduled
operation is decoded". It fails without the fix. The case passes.

## Cost

None.
