# Leads and missing tests of the RPC server

Settled by a model developer.

| Item | Result |
|---|---|
| A hash returned for a speculative receipt is not pooled | PAY-29 |
| Unsynced history can take 3 GB | SEC-34 |
| A chain that leaves a node keeps its last gauges, so `interlane_rollup_halted` would alert for good, and a stale 0 would hide uncommitted blocks | Reproduced and fixed. The exporter cannot remove a series, so that gauge and the pool's become 0, and the others NaN. `devnet_resumes_with_an_operator_that_has_no_rollup` checks it, and was seen to fail without the fix |
| KNOWN-6: the -32002 status of a message had no test, because it is a race | `a_message_whose_hosted_destination_is_not_ready_has_no_status` withholds the destination's batch in simulation. It was seen to fail without that fix |
| Equal payments through both sending methods | PAY-36 |
| A filter whose next block is pruned makes empty blocks | WRONG-37 |
| `eth_getCode` of a block from before rules version 3 shows a token's emulation | True, and by design. No node runs that code, so no balance, call or receipt depends on it. forge names the newest block by its number, and its transactions run under the current rules; on an idle chain that block can precede the activation. Any other old state ends after 10 s. `docs/reference/rpc.md` now says so |
| The cost of `get_emulated_storage` | A matter of speed, and fixed: `search-rpc-limits.md` |
| A batch that is acknowledged as ordered is not stored | PAY-42 |
| The index of ids may fill without a snapshot | The fix of WRONG-42 does not depend on a snapshot. Not run separately |
| The index of ids may be stale on a node that copies entries without their blocks | Not reproduced. Each copied page changes the backfill version, which updates the index. `entries_that_are_copied_without_their_blocks_are_found_by_id` looks up ids before and after a copy in simulation, and was seen to fail with that version ignored. Such a message gets error 4444, with its known steps once its entry is there |
| Once, after all verifiers were paused for 120 s, a transfer was not finalized within 60 s | Unexplained; the logs were not kept, and the machine was heavily loaded. In 11 further pauses of that length on real processes, the next transfer took at most 3.6 s |
| Step 4 of the upgrade from 0.4.0 is refused without governors, which leaves viem without headroom | The refusal reproduced on four upgraded hosts, and the changelog now says what such a network gets. Failing wallets did not: at a minimum of 1 wei and a flood at twice the target, the price rose to 11 wei in 170 s, and all 1,814 transfers of viem 2.58 succeeded, 878 of them with `estimateFeesPerGas`. The suggested priority fee lifts viem's cap to `eth_gasPrice`. Steeper floods and slow signers were not tried. Letting validators set fees would give them a power over funds, and a raise at the activation would change prices without the notice, so the rules stay |
