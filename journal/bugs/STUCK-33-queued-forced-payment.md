# STUCK-33: a queued forced payment ignored its timeout

Found by a model tester of the fixes after `8b6a3d3`.

Calls limited to 2 s took 24 s, in the queue that the fix of PAY-22 added. The wait now ends at the timeout or signal, and nothing is signed. Test:
"a forced payment that waits for another ends at its timeout, unsigned", which fails without the fix. The case
`2-sdk-forced-payment-ignores-timeout.mjs` passes. STUCK-40 moved the limit into the queue itself.
