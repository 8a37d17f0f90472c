# SEC-19: one endpoint's old proof blocked `--relay`

A model tester of 8b6a3d3 (clients) found it, with the case `clients/cli-relay-blocked-by-old-proof.mjs`. The fastest endpoint
repeated a valid proof that had left the proof window.

## Cause

A delivery proof was treated as a fact that stays true, and taken from one endpoint.

## Fix

Both clients take the newer of two endpoints' proofs. The SDK's `relayMessage` had the same code; its change has no test of its
own.

## Test

`bin/interlane/tests/cli/status.rs`: `an_old_proof_does_not_block_relaying`. It fails without the fix. The case passes.

## Cost

One more proof for each delivery.
