# STUCK-22: a slow clock shortened the SDK's default deadline

A model developer found it by reading the SDK beside the command line, in work that did not land. There is no case. A clock over
an hour slow made every default `sendMessage` fail with `DeadlinePassed`.

## Cause

The deadline came from `Date.now()` alone.

## Fix

As in the Rust client, it counts from the later of that and a proved header's time, here advanced by the monotonic clock. That
also covers a network whose time is ahead.

## Test

`sdk/typescript/test/payments.test.ts`: "the default deadline is an hour after the network's time if the local clock is slow". It
fails without the fix.

## Cost

One more round trip in a client's first send.
