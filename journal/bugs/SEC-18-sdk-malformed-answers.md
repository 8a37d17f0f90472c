# SEC-18: one endpoint ended the Node.js process

A model tester of 8b6a3d3 (clients) found it, with the cases `clients/sdk-one-endpoint-crashes-process.mjs` and
`clients/sdk-one-endpoint-fails-outcome-wait.mjs`. 20,000 nested arrays caused an unhandled rejection, and an answer without
`proofs` a TypeError.

## Cause

Answers were compared in a promise that nothing awaited, and a held call took `undefined` for a value.

## Fix

`Endpoint.request` refuses an answer with over 64 levels or without a result, which also protects `describeMessage`. An exception
while comparing rejects the query, and a held call ends only with an object.

## Test

`sdk/typescript/test/endpoints.test.ts`: "a deeply nested or incomplete answer is ignored". It fails without the fix. Both cases
pass.

## Cost

One pass over each answer.
