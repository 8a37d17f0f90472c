# WRONG-5: `status` of a reverted transaction said "no messages"

A model tester of 8b6a3d3 (leads) found it, with the case `leads/status-hides-reverted-transaction.mjs`. It exited 0, as for a
successful transfer.

## Cause

The search kept only a receipt's message ids.

## Fix

It returns `TransactionReverted`, so `status` and `relay --message` exit 1. The SDK already threw.

## Test

`bin/interlane/tests/cli/status.rs`: `a_reverted_transaction_is_reported`. It fails without the fix. The case passes.

## Cost

None.
