# STUCK-9: a payment with upper-case hex could not be resumed

A model tester of 8b6a3d3 (clients) found it, with the case `clients/sdk-uppercase-payload-cannot-resume.mjs`. `resumePayment` and
`cancelPayment` said that its fields differ from its signed bytes.

## Cause

`payment.data` kept the payload's case, and was compared as text.

## Fix

The payload is lowered when it is parsed, and the comparison ignores case, for payments that are already stored. The search for a
browser wallet's transaction had the same comparison.

## Test

`sdk/typescript/test/payments.test.ts`: "a payload may lack 0x or be in upper case, and a malformed one is refused". It fails
without the fix. The case passes.

## Cost

None.
