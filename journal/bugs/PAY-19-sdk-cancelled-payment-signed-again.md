# PAY-19: a waiting `sendMessage` signed a cancelled payment again

A model tester of 8b6a3d3 (clients) found it, with the case `2-sdk-cancelled-payment-is-signed-again.mjs`. Another client got
`cancelled`, and the recipient was then paid.

## Cause

As in PAY-4, any replacement counted as a lost race.

## Fix

The call signs again only if another payment's receipt with that nonce is proved. A forcing fee is still signed again after any
replacement, because a second one pays nobody.

## Test

`sdk/typescript/test/payments.test.ts`: "a waiting call does not sign a cancelled payment again". It fails without the fix. The
case passes.

## Cost

A race lost to a transaction without a message now gives `PaymentReplacedError`.
