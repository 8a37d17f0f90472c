# What each client answers when history or a chain is missing

A model developer read every answer of the command line, the Rust client, the SDK and the explorer. The rule is that no answer may be null, empty,
`pending`, `sent` or `dropped` where the truth is unknown. The cells come from reading; the changed ones are marked with their bug, whose file names the tests.

A node gives error 4444 and an `earliestBlock` above 1 whether a block is pruned, skipped by a snapshot or not yet backfilled, so clients cannot tell the
three apart, and one column covers them. They differ only in that a backfill lowers `earliestBlock`, which matters for "can never execute" (KNOWN-2). A
client asks the other endpoints first, so the column applies when none has the block. "Silent" covers dead, hung and unready nodes.

## Command line and Rust client

| Answer | Block missing | Chain silent |
|---|---|---|
| `status ID`, `get_message`: the source | An unresolved message is found in the outbox. Otherwise error 4444, exit 1 | An error that names it, exit 1 |
| The same: the destination | Proved from the queue of returns, without the step; otherwise error 4444 | `unknown`, exit 3 (WRONG-3; it was `sent`, exit 0) |
| The same: the return | Proved from the channel's counters | An error |
| `status HASH`, `find_messages`, `get_receipt` | "May have executed", exit 1 (WRONG-28). With the signed bytes: `OutcomePruned`, or exit 3 if the nonce is provably unused | "Cannot search every chain", exit 1 |
| A drop report | A remark in the error above (WRONG-28) | The same |
| `pending` | Only if two endpoints report it, never in place of an error (WRONG-2) | An error |
| `status WALLET`, `list_wallet_messages` | Names the chain; exit 1 if nothing is left (WRONG-28) | Names the chain. Messages to it are `unknown` (WRONG-3) |
| `send`, `resume`, `status --wait`, the Rust waits | `OutcomePruned`, or a timeout with the last error | A timeout with the last error, exit 3 |
| `send --no-wait`, `wait_for_progress` | As above | `sent` as the stage that was waited for, with `waitingFor` naming the silent destination |
| `cancel` | `pruned`, exit 1 | Exit 3 |
| `resume` or `cancel` without a record | An error, or "no node that answers holds it" | The same |
| `balance`, `channels`, `supply`, the registry | They need only state | Names the chain, or fails (WRONG-8) |
| Steps and revert reasons | Omitted | Omitted |

## SDK

| Answer | Block missing | Chain silent |
|---|---|---|
| `getBalance`, `resolveAsset` | They need only state | `EndpointError` |
| `getOutcome`, `relayMessage` | Proved from the queues; otherwise `EndpointError` | `EndpointError`. `sent` needs two denials |
| `describeMessage` | The proved status with the known steps, or `EndpointError`. It now reads the steps in a node's error | `EndpointError` |
| `waitForMessages`, `waitForOutcomes`, `resumePayment`, `cancelPayment` | `TimeoutError` or `PaymentUnresolvedError`, which now say "may have executed" | The same |
| `findPayment` | `EndpointError`. Null needs two endpoints (WRONG-28) | The same |
| `createTransport`: receipts | Error 4444. A lone null needs a proof that the nonce is unused (WRONG-28) | An error. If just one endpoint works, its null is passed on, so that viem keeps polling |
| `createTransport`: blocks, logs, transactions, state | Error 4444 (WRONG-7) | An error |

## Explorer

| Answer | Block missing | Chain silent |
|---|---|---|
| A message | Its last proved status, or "The search is incomplete" | `outcome unknown`, or its last proved status with a note |
| A transaction | "May have executed" (WRONG-28) | The same (WRONG-16) |
| An address | "The search is incomplete", or the list with a note (WRONG-28) | The same |
| Backlogs, supply, health | An oldest message without its block has no age | A notice, and the data's age |
