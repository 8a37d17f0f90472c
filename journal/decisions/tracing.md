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

`npm run time-tracing` runs `lanvale.toml` (30,000 tx/s, 12 million wallets) and queries its busiest rollup, whose blocks have 600 to 900 receipts. The figures are from an idle machine with 32 cores and no AVX-512 IFMA,
without link-time optimization and without the audit. Each is the range of three runs. Medians of one request at a time:

| Request | ms |
|---|---|
| `callTracer` of a block's last transaction; `interlane_traceHop` | 26 to 37; 26 to 36 |
| A block with `callTracer` (0.4 MB), `prestateTracer` (5 MB) and the instructions (7 MB) | 32 to 41; 59 to 70; 119 to 140 |
| `debug_traceCall`; `eth_createAccessList`; `interlane_simulateRoute` | 0.5 to 0.9; 0.4 to 1.0; 1.4 to 3.7 |
| `eth_simulateV1` with 250 calls | 7 to 8 |
| A balance and a call on a state of 80 s ago | 0.8 to 1.4; 1.5 to 1.8 |
| A traced loop of 50,000,000 gas | 175 to 184 |
| A call that reads the limit of 10,000 keys of that state | 509 to 564 |

## Floods

Each flood has 16 connections from 8 addresses to each of that rollup's four nodes, for 10 s. The table gives the p99 in ms of all cross-rollup payments, and of a wallet's `eth_estimateGas`. The two programs ran alternately.

| Flood | Payments before | Payments after | Estimate before | Estimate after |
|---|---|---|---|---|
| None | 585 to 621 | 585 to 600 | 6 to 17 | 6 to 10 |
| Traced loops | 587 to 627 | 586 to 593 | 9 to 11 | 9 to 10 |
| Traces of blocks | 623 to 713 | 605 to 625 | 66 to 77 | 17 to 27 |
| Calls that read 10,000 old keys | 605 to 654 | 590 to 619 | 9 to 14 | 9 to 11 |
| Simulations and routes | 588 to 615 | 587 to 597 | 34 to 47 | 29 to 74 |

Three changes lie between them:

1. **Traces have threads of their own, at nice 9.** They had shared those of heavy addresses, so a proxy's wallets waited behind them, and at nice 5 they ranked above a busy rollup's signature checks. Nice 15 or 19 was not tried:
   an oversubscribed machine would then time out single traces.
2. **A call on a state that is over 5 s old counts as a trace.** An address becomes heavy only after its first jobs, and these take half a second each. On 12 shared cores at 18,000 tx/s, eight new addresses had held
   a wallet's estimate for 5.7 s. The table cannot show that, because its addresses are already heavy by then.
3. **The whole method runs on those threads.** The threads' CPU times showed that the connection threads went from 0.1 to 0.5 cores during a flood of block traces. jsonrpsee copies an answer and parses it again, on a thread that also serves wallets.

My first guess was that priority alone would do. With only the first two changes, block traces still gave 668 to 674 ms, against 638 to 764 before, and the estimate's p99 stayed above 80 ms. So the gain is the third change's.
Two of those three runs also had windows of 764 to 2,808 ms, in pauses too. The three runs without the changes had none in a pause, nor did any of the six above. Their cause was not found.

A flood of block traces still adds about 20 to 30 ms to the payments' p99, and one of simulations slows estimates. I did not find out why; the flooding client shares the machine, and its event loop also times the estimates.
A call of 10,000 old keys is the slowest request. It searches each run's B-tree from the root, and a filter for each run would save most of that ([past-state.md](past-state.md)).
