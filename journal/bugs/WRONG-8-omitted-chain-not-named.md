# WRONG-8: `balance --asset` and a wallet's `status` omitted a chain silently

A model tester of 8b6a3d3 (clients) found it, with the case `clients/cli-omitted-chain-not-named.mjs`. A rollup that
`network.json` lacked was not named, and `balance` failed without the ledger.

## Cause

Only plain `balance` read the registry, and it required it.

## Fix

Both commands use `fetch_available_registry`. Without the ledger, `balance` shows the genesis assets and says so. `channels` finds
unlisted chains in its counters, and `supply` fails.

## Test

`bin/interlane/tests/cli/network_file.rs`: `an_unlisted_rollup_and_a_silent_ledger_are_named`. It fails without the fix. The case
passes.

## Cost

One registry proof for each command.
