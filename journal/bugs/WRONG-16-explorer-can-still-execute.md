# WRONG-16: the explorer said "can still execute" of decided payments

A model tester of 8b6a3d3 found it in a browser. There is no case. It said so of a cancelled payment, and in an outage of an
executed one that it had shown. An address with payments began with "No finalized message".

## Cause

It never asked for drop reports, its cache was keyed only by message id, and its notes for an empty result did not depend on
whether the chains had answered.

## Fix

Proved receipts are cached by hash. A node's drop report is shown as unproved, so that one node cannot make a user pay again. An
incomplete search says that it is, and claims nothing else. A hash that no node remembers is still said to be able to execute,
since its nonce is unknown.

## Test

`sdk/typescript/test/explorer.test.ts`: "a cancelled payment's hash shows the nodes' report" and "an outage of the source denies
neither a shown transaction nor an address's payments". It fails without the fix.

## Cost

One more request to each node for an unknown hash, and 4,096 cached receipts.
