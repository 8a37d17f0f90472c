# Why a running network cannot shorten its block time

## Problem

Before [leader terms](leader-terms.md), the documented block time across regions was 200 ms. Such a network can adopt terms, but keeps its blocks, and so a floor of 2,000 ms against 500. **This is not built.**

## What stands in the way

Settlement's check of timestamps is one line. But the rules state their durations as counts of blocks, which were derived once from the block time, and an activation can only raise a count for the future. Going from 200 to 50 ms:

| Count | Becomes | Harm |
|---|---|---|
| The due height of a change that is already approved | A notice of 7 days ends after 42 hours | Users lose the time to leave before new verifiers take over. Due heights are stored, so each needs rewriting |
| The expiry height of a signed storage certificate | 24 s become 6 | It is signed, so it cannot be rewritten. Batches in flight expire |
| `proof_window` and `max_anchor_lag` | A quarter, and they may grow by only one block for each block | The change must ramp, or wait for an earlier activation |
| The retention and the floor's step, which are `retention_ms` divided by the block time | Heights that cover four times the time below the change | They need a piecewise map from time to height, in the rules and in each store's pruning |
| The channels' gas windows | Execution reads the genesis's block time | It changes results, so the value must come from the anchor's header |

Outside tests, 169 lines in 71 files of 18 crates read the block time, mostly once at a start, from the genesis: the consensus timeouts, the sequencers' schedule and the feeds' timers. The TypeScript client has six more.

## Options

| Option | Verdict |
|---|---|
| Let an activation lower it, and restart the nodes | Rejected: it silently shortens notices that users rely on |
| Scale every stored height at the activation, and read the block time from each header | The right design. It touches the registry, history and execution at once, and needs a simulation with changes in flight |
