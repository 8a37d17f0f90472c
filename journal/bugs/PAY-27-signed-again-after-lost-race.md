# PAY-27: a cancelled payment was signed again after a lost race

A model tester of the fixes after 8b6a3d3 (clients) found it, with the case `2-sdk-cancelled-payment-pays-after-lost-race.mjs`.
`cancelPayment` gave `cancelled`, because a third payment had taken the nonce. For the same reason the waiting `sendMessage` signed again, and paid.

## Cause

The canceller spoke of one transaction, and the signer of the payment. PAY-19 separated only the case in which the cancellation wins.

## Fix

`sendMessage` signs again only if it has no `onSigned`, and so has shown the payment to no caller. A mark in the client's memory was rejected:
it misses a cancellation from another process, and `resumePayment` makes the same claim by `PaymentReplacedError`.

The command line must sign again (CLI-3), and had the same gap for a `cancel` on another machine. `Client::cancel_transaction` now returns
`Cancellation::Replaced` unless a cancellation has won. `cancel` then exits 0 only if this machine has the record, and otherwise 3.

## Test

`payments.test.ts`: "a payment that was reported as cancelled is not signed again after a lost race", which fails without the fix. The exit code
of `cancel` on another machine has `a_cancellation_on_another_machine_is_unresolved_if_a_payment_takes_the_nonce`, which was added later and not run without the fix. Both variants of the case pass.

## Cost

With `onSigned`, a lost race gives `PaymentReplacedError`, after which the caller sends again.
