# STUCK-7: `--relay` never turned to the base layer with slow blocks

A model tester of 8b6a3d3 (clients) found it, with the case `clients/cli-relay-never-forces-with-long-finality.mjs`. With 400 ms
blocks and no sequencers, `send --force --relay` timed out.

## Cause

The route changed only when one attempt outlasted the retry interval, and a refusal ends an attempt after 3 s.

## Fix

It changes after one retry interval without progress, however the attempts end. In the SDK the caller chooses the route.

## Test

`bin/interlane/tests/cli/status.rs`: `relaying_turns_to_the_base_layer_with_a_long_finality_wait`. It fails without the fix. The
case passes.

## Cost

None.
