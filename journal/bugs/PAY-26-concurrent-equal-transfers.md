# PAY-26: concurrent equal transfers all succeeded

Found by a model tester of the fixes after `8b6a3d3`.

Three calls over `createTransport` got receipts for one transfer, because they read one nonce. The transport now gives error 4 for bytes that it is
sending or sent within a second. Test: "concurrent equal transfers never report one transaction twice", which fails without the fix. The case
`3-concurrent-equal-transfers-vanish.mjs` passes.
