# Crates grouped by subsystem

## Problem

27 crates lay in one directory, and six had names that said little: `log` was the consensus, `base` the validator, and `recovery` the signature code.
The state, the pool, snapshots and consensus were about to be rewritten side by side, so any later move would have collided with all four.

## Decision

One commit, 50eea37, moves the files and changes nothing else. `docs/internals/architecture.md` has the layout. Journal entries from before it use the old paths.

| Old | New |
|---|---|
| `log`, `base`, `storage`, `follower` | `crates/base/consensus`, `validator`, `availability`, `follower` |
| `recovery`; the part of `follower` without I/O | `crates/protocol/signatures`, `light-client` |
| `rollup` | `crates/rollup/driver`, still the package `interlane-rollup` |
| `api`; `rpc`'s transports; the rest of `rpc` | `crates/rpc/types`, `server`, `methods` |
| `node` | `crates/launcher` |
| `simulation`, `faults`, `fuzz` | `testing/` |

A model's design review proposed three further moves, which were not made:

| Proposal | Why not |
|---|---|
| The client's `Verifier` in `light-client` | It checks RPC answers, so a protocol crate would depend on `rpc/types`, and every follower on the EVM. Its receipt type also returns the client's error, which is public API |
| Budgets and quotas in `rpc/server` | Methods reserve memory and permits through `Caller`, and the server calls the methods. That would be a cycle |
| The promise checker and the cluster harness in `testing/` | The checker shares the SDK's packages and test support. The harness is included by path, and moves when `rollup` is split further |
