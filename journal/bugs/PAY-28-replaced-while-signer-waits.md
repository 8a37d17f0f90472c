# PAY-28: "nothing was sent" while the waiting `send` signed again

A model tester of the fixes after 8b6a3d3 (clients) found it, with the case `4-cli-says-never-while-send-signs-again.mjs`. `status --wait` and
`resume` exited 1 when another payment took the nonce. The `send` beside them then paid.

## Cause

They took the end of one transaction for the end of its payment.

## Fix

They read the record again. The result is final only if a cancellation has won, or if the record still has that transaction and no running
command holds it. Otherwise they exit 3, and point to the sending command.

## Test

`cli/retries.rs`: `a_replaced_payment_is_unresolved_while_its_command_can_sign_again`. It fails without the fix. Both variants of the case pass.

## Cost

On a machine without the record, such a payment exits 3 even if its command has ended.
