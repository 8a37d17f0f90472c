# SEC-17: one validator made the SDK refuse valid proofs

A model tester of 8b6a3d3 (review) found it, with the case `review/sdk-refuses-valid-certificates.mjs`. A vote with a
non-canonical Ed25519 `R` entered certificates, and every proof failed in the SDK.

## Cause

ZIP 215 hashes `R` and the key as given. `@noble/curves` 1.9 hashes them encoded anew, also with `zip215: true`.

## Fix

`ed25519.ts` evaluates the cofactored equation with that library's points, over the given bytes. The Rust client shares the
validators' code.

## Test

`sdk/typescript/test/formats.test.ts`: "a signature may have a non-canonical point, but no such scalar" (seen failing with the
library's `verify` in place of the new function). It fails without the fix. The case passes.

## Cost

None.
