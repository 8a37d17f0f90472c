# PAY-7: a payment that could not be recorded was sent

A model tester of 8b6a3d3 (clients) found it, with the case `clients/cli-unrecorded-payment-is-sent.mjs`. With an unwritable state
directory, each retry was a new payment.

## Cause

The callback that records a transaction could not fail, so the command only warned.

## Fix

`send_recorded_transaction` submits nothing if its callback fails. Reading had the same mistake: a directory or record that cannot
be read now stops a new payment, since it may hold this one. So had deleting: a record that stayed would make the next equal
command exit 0 without paying, so the deletion is synced, and its failure exits 3.

## Test

`bin/interlane/tests/cli/retries.rs`: `nothing_is_sent_unless_the_records_can_be_read_and_written`. It fails without the fix. The
case passes.

## Cost

Sending needs a writable state directory, and one more directory sync. The failed deletion has no test.
