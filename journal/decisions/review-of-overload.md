# Review of the overload design

A model's review, by one that did not write the design. It read the change, and then ran devnets of two rollups on a loaded machine. It measured no throughput.

## Findings

| | Steps | Result | Severity |
|---|---|---|---|
| 1 | Pause the sequencers. Read the `pending` nonce and send, 900 times on each endpoint | Each endpoint held the nonce for 8.0 s, and every client's request times out after 5 s. So `withdraw --force` and the SDK's `force` failed, in the very stall that they are for. Before the 900, the command took 2 s | Blocks an exit |
| 2 | Pause two verifiers. Send 12 MB of unfunded transactions from one address, and then bytes that have executed | -32005, or 5 from the synchronous method, if the bytes had executed through another node and were not final, or were finalized before a restart. They had got their hash before this design | An application pays twice |
| 3 | In that state, send queued bytes with `eth_sendRawTransaction` | -32005, and they then executed | A false refusal |
| 4 | In that state, queue a transaction of another chain | Error 4, until the address's queue is empty | Hides the cause |
| 5 | By reading | The transaction log has a new kind of record under its old version | Upgrades |
| 6 | Queue some nonces, get the hash for later ones once those are in the pool, and kill the node | The pool had not logged the queued ones, so 500 acknowledged transactions waited until their sender repeated the others | Only senders that opt in, which must repeat anyway |

A first attempt at finding 1 held only one endpoint of four, with 600 payments each. A wallet that takes over 250 ms to send is not counted, which probably explains that.

## What held

| Trial | Result |
|---|---|
| In a finality stall, 6,000 transactions to two nodes, of which 2,000 and 3,000 were queued. Then three payments of the SDK and one of the command line, and a kill of the operator | All 6,000 executed without a retry, and each payment once |
| A queue of 4 MB, filled from one address | -32005 for the rest. Another address was admitted, and a priority fee was queued |
| The same, then a kill or a wipe of the operator, and retries | All 5,000 executed within 5 s |
| 40 addresses flood with unfunded transactions | A wallet had 30 of 30 admitted, the slowest after 2.9 s. The operator used 195 MiB |
| Three addresses flood with unfunded transactions of 100 kB, in a stall | 94 MiB, and 23 MiB afterwards |

The changed tests of the send window and of PAY-49 are no weaker than their predecessors.

**Not tried:** full disks, damaged logs, data of an earlier release, replicas, and the rates of the workloads.

## Fixes

| | Fix | Test |
|---|---|---|
| 1 | The `pending` nonce is held for at most 2 s | `rpc-signing-window.test.ts` |
| 2 | Executed bytes pass to admission, and a single send is always checked. Old bytes in a larger call remain open as PAY-51 | `gapped_retries_are_refused_unchecked_only_while_the_chain_is_saturated`, `a_batch_of_an_address_with_a_backlog_recognizes_old_finalized_bytes` |
| 3 | Queued bytes get error 4 with their hash | `queued_bytes_are_not_refused_to_a_call_that_does_not_opt_in` |
| 4, 6 | Documented. Bytes that have had their turn pass to admission when they are sent again | |
| 5 | Listed among the formats. Old records are read unchanged, and old programs refuse the whole directory | |
