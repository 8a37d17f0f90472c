# Tracing, overrides and local EVMs

## Problem

A model that tried the product as a contract author got `Method not found` for every trace, `gas price is less than basefee` from `cast run` of a delivery, and a false `OutOfGas`
from `cast run` of a token transfer. `forge test` had no gateway, and the Alto bundler needs state overrides. Tracing must cost ordinary execution nothing.

## Replay

| Option | Verdict |
|---|---|
| Store traces | Every block would pay for a rare request |
| Execute the block's input again | It needs the batches from storage nodes, the proof window's headers and every signature, and a node keeps inputs for one proof window only |
| **Execute the receipts' origins again** | The history has each transaction with its sender, and each message and return. It needs old state and one base header |

Receipts lack the payee of a relayer's reward, so a replay gives that to the fee account. Each replayed receipt is therefore compared with the stored one, and a difference is an error instead of a wrong
trace. The execution tests replay every block that they execute, under all rules versions. The effects of one message or return moved from the block executor to the EVM's wrapper, so both run the same code.

## The tracer

- The frame loop is generic over three steps. A block takes the instance without a tracer after one branch for each outermost call, and the transfer path does not reach it.
- `revm-inspectors` builds go-ethereum's formats, in a crate of its own. Without default features it changes no feature of revm. Its JavaScript tracer would add an interpreter of untrusted code, so it is left out.
- Its byte limit counts neither steps nor stacks, and its `DebugInspector` takes none. A wrapper estimates the size of each event, reads the clock every 256 instructions, and halts every frame beyond either limit.
- The wrapper holds back the outermost call's end, because the gateway reverts a wrong answer after the frame has returned. A plain payment has no frame, so the wrapper makes one.
- revm's journal holds the whole block, and a delivery spans several of its transactions. For `prestateTracer` and balance changes, a recorder keeps a copy of the accessed values.
- Its logs of native transfers stay after a failed call and omit `SELFDESTRUCT`, so `eth_simulateV1` has its own inspector.
- Overrides go into the journal, and overridden code beside it. They never reach the shared code store, which only grows.

## cast run

cast executes a block's earlier transactions too, so one delivery broke the replay of every later transaction of its block.

| Option | Verdict |
|---|---|
| Give deliveries a gas price | cast would call the recipient with the bare payload and without the token: a false trace instead of an error |
| Always show them as calls of the emulator | Scans for deposits read `to` and `value` |
| Decide by the user agent | `cast tx` would differ from other tools, and a proxy can drop the header |
| **A second URL, `/replay`** | It is explicit, and two methods differ |

A new holder's slot costs the emulator 20,000 gas, and the token's whole transfer has 14,644. No layout of slots avoids that without breaking forge's `deal`. So a transaction's own call that lacks the gas omits its last write,
which nothing in that transaction reads. For contracts' calls, `/replay` raises the gas limit of a transaction that has succeeded.

The mock for `forge test` inherits the emulator and adds a queue, so forks, replays and tests share the checks.

## Mistakes

- The first traces had an empty root with the real one below it. Inspectors take the journal's depth 0 for the root, and the handler opens a checkpoint around it.
- alloy's types ignore unknown members of trace options and block overrides, so a misspelled `timeStamp` gave a result for the wrong time. The names are now checked.
- An overridden time before the block let the gateway accept a deadline that the outbox then refused with a panic. It was found by reading, as was [another panic](../bugs/old-state-code-hash.md).

## Measurements

`npm run time-tracing` on the busiest rollup of `lanvale.toml --rate-scale 0.2` (6,000 tx/s) with 400,000 wallets. The build had opt-level 1, on 12 cores of a machine with a load average of 50 to 100, so these are upper bounds.
Medians of 20 requests, in two runs whose blocks had 139 and 170 receipts:

| Request | ms |
|---|---|
| `callTracer` of a block's first and last transaction | 3 to 4; 4 to 14 |
| A block with `callTracer`, `prestateTracer` and the instructions | 6 to 33; 17 to 41; 47 to 66 |
| `interlane_traceHop`; `interlane_simulateRoute` | 3 to 13; 4 to 5 |
| `debug_traceCall`; `eth_createAccessList` (one run) | 2.9; 2.4 |
| `eth_simulateV1` with 1 and 250 calls (one run) | 1.6; 24 |
| A traced loop of 50,000,000 gas | 245 to 369 |

Whether a flood of traces raises the payments' p99 is open. With 16 connections of the costliest traces, its 2 s windows were at 683 to 904 ms, against 578 to 678 in a run without any. A third run alternated floods and pauses:
586 to 638 ms in its last flood, and 658 to 748 in its first pause. So the machine's noise was as large as any effect. An address that is already heavy waits behind its own traces: its estimate once took 2.6 s.
