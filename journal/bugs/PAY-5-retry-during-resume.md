# PAY-5: `send` repeated during `resume` paid twice

A model tester of 8b6a3d3 (clients) found it, with the case `clients/cli-retry-during-resume-pays-twice.mjs`. The repeated command
signed a second payment without a warning.

## Cause

A locked record was invisible, because a lock was taken to mean a concurrent command with its own payment. `resume` and `cancel`
took that lock too.

## Fix

Every command now reads every record. Only a command whose exit 0 will stand for the payment holds it: the signer exclusively, and
a repetition with a shared lock. A repeated command takes a record without a holder, exits 3 if another repetition has it, and
makes its own payment only beside a running signer. `resume` and `cancel` now also find the record of a running command.

## Test

`bin/interlane/tests/cli/retries.rs`: `a_command_that_is_repeated_while_another_resumes_makes_no_second_payment`. It fails without
the fix. The case passes.

## Cost

An intended equal payment is refused while a repetition is running.
