# STUCK-10: the record of a pruned payment could not be cleared

A model tester of 8b6a3d3 (clients) found it, with the case `clients/cli-pruned-payment-blocks-command.mjs`. Every command timed
out and said that the payment may still happen.

## Cause

The client had no result for a used nonce whose history is gone.

## Fix

`OutcomePruned` ends the wait when a majority reports that twice, a retry interval apart, and no endpoint has proved anything
else. `status` exits 1. The repeated command and `resume` still exit 3 and keep the record, since clearing it would let a retry
loop pay twice. `cancel` deletes it. The SDK keeps no records, and still reports such a payment as unresolved.

The first version slept for a whole retry interval before each query, and missed the case's 5 s timeout. It also let an endpoint
without the history repeat the block search of PAY-4 on every poll. Removing that alone did not help.

## Test

`bin/interlane/tests/cli/retries.rs`: `only_cancel_deletes_the_record_of_a_pruned_payment`. It fails without the fix. The case
passes.

## Cost

None.
