# WRONG-15: the explorer silently cut undelivered payments

A model tester of 8b6a3d3 found it in a browser. There is no case. Of 30 undelivered payments to an address, it listed the oldest
25 and did not say that there were more.

## Cause

The backlog scan's result was truncated in queue order, without setting `has_older_messages`.

## Fix

Each channel contributes its newest `limit`, and a longer backlog counts as older messages. The nodes' pages already set that
flag.

## Test

`sdk/typescript/test/explorer.test.ts`: "an address with many undelivered payments lists the newest, and offers the older ones".
It fails without the fix.

## Cost

A search proves up to `limit` messages for each of 16 channels.
