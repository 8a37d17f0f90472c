# WRONG-20: the explorer offered a proof that did not show the refund

A model tester of 8b6a3d3 (clients) found it, with the case `7-explorer-offers-false-return-proof.mjs`. A genuine proof from
before the message was labelled "Proof checked", and cached.

## Cause

`prove_returned` never compared the proved count of paid returns with the return's index.

## Fix

It takes the index from the destination's proved outcome, and skips an endpoint whose count is not above it. The other two steps'
proofs were already tied to the message's id and nonce.

## Test

`sdk/typescript/test/explorer.test.ts`: "a proof from before a return is not offered for it". It fails without the fix. The case
passes.

## Cost

One more proof request, and the return's proof waits while the destination is down.
