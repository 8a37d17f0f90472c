# PAY-11: a repeated token payment exited 1, and then executed

A model tester of 8b6a3d3 (clients) found it, with the case `clients/cli-token-retry-reports-failure.mjs`. In a validator outage
the repeated command named no hash.

## Cause

A record is matched by the asset's address, and resolving the symbol needed the ledger.

## Fix

A record now holds its asset. If the lookup fails for any reason, also because the symbol has become ambiguous, the arguments are
resolved against each record's asset, or the genesis for an older record. Only an exact match of the request counts. Matching by
sender and recipient alone was rejected: it would name another payment's hash.

## Test

`bin/interlane/tests/cli/retries.rs`: `a_repeated_token_payment_finds_its_record_without_the_ledger`. It fails without the fix.
The case passes.

## Cost

Two optional fields in a record, whose version stays 1.
