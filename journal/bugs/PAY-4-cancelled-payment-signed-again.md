# PAY-4: a waiting `send` signed a cancelled payment again

A model tester of 8b6a3d3 (clients) found it, with the case `clients/cli-cancelled-payment-is-signed-again.mjs`. `cancel` exited
0, and the `send` in another terminal then paid.

## Cause

`NonceTaken` did not say what had taken the nonce, and both `send_transaction` and a repeated command read it as a lost race.

## Fix

The error now carries a `Rival`. A client signs again only after the receipt of the other transaction is proved, and that is not
an empty transfer to its sender. A rival that sent no message is searched in the newest 128 blocks, which also lets a single URL
prove such a replacement. This holds for a cancellation from any machine or wallet, and ends the signing on an unproved "replaced"
that KNOWN-2 lists. A marker file alone was considered first, and would have covered only one machine. It is used in addition:
`cancel` also exits 0 when a third transaction wins the nonce, so it leaves `HASH.cancelled` beside a held record, and a record
keeps its earlier hashes. That race stays open for a `cancel` on another machine, which the signer cannot see. A repeated command
whose recorded transaction reverts now reports that instead of signing again. The SDK had the same mistake (PAY-19).

## Test

`bin/interlane/tests/cli/retries.rs`: `a_waiting_command_does_not_sign_a_cancelled_payment_again`. It fails without the fix. The
case passes.

## Cost

A command whose rival no node proves exits 1 instead of signing again. The marker file and the earlier hashes have no test of
their own.
