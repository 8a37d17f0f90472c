# PAY-9: a retry after an hour paid again

A model tester of 8b6a3d3 (leads) found it, with the case `leads/late-retry-pays-again.mjs`. An unresolved `send` that was
repeated after 61 minutes exited 0 with a second payment.

## Cause

The command guessed from a record's age that the user had learned its outcome elsewhere.

## Fix

The limit is gone. A record counts until a command has shown its outcome. The SDK keeps no records.

## Test

`bin/interlane/tests/cli/retries.rs`: `a_repeated_command_shows_the_outcome_of_an_old_record`, with a record in the previous
format. It fails without the fix. The case passes.

## Cost

A user who wants a second equal payment after an unresolved one runs the command twice. It says which it did.
