# STUCK-25: large messages kept the SDK from seeing a cancellation

A model tester of 8b6a3d3 (clients) found it, with the case `13-sdk-cancel-blocked-by-large-page.mjs`. After 46 messages with the
largest payload, a finalized cancellation stayed unresolved.

## Cause

Every verdict first read a page of the sender's last 100 messages, which exceeded viem's limit of 10 MiB.

## Fix

A page has 25 messages, and a failed search counts as incomplete instead of ending the verdict. The Rust client already went on
after such a failure.

## Test

`sdk/typescript/test/payments.test.ts`: "a cancellation is proved although no node can list the sender's messages". It fails
without the fix. The case passes.

## Cost

Up to 16 requests for a search instead of 4.
