# Independent checks of the tests that the fixes changed

## From 8b6a3d3 to d7e5a25

By a model tester that wrote none of the changes, by reading only. It covers each hunk that removes or changes a line other
than an import or comment. Hunks that only add lines were not read, and no test or port was run.

| Test | Change | Verdict |
|---|---|---|
| base `commitments.rs`, f05 | Signers post their own attestations. A forgery is refused with "was posted by", not "invalid signature" | Equal on the result. No base test asserts "invalid signature" now; the bad-signature test remains |
| base `rules.rs`; simulation `scenario/mod.rs`, `corruption.rs` | Activate the newest rules, not version 2 | As strict: a network on version 1 must now skip version 2 |
| Planted bug `verifier-counted-twice` | Ported to the new pool | The same bug. All planted patches apply |
| follower `rules-vectors.json` | The newest version is 3, the unknown one 4 | As strict |
| node `damage.rs`, `validators_with_a_pruned_log_are_rebuilt_in_turn` | Deletes the log's values, not its keys, and expects a repair, not a rebuild | **Narrower**: two validators are rebuilt in turn, not three. Add a third rebuild |
| node `damage.rs`, others | Expect recovery and served blocks, not files set aside; one more kind | As strict for the new repair |
| storage `harness.rs` | `order_batch` also attests; `verifier_change_delay` is 10 | **Workload changed** for existing tests, whose batches are now attested. It fits the fix of LOSS-11. No assertion is removed |
| operations `freezing.rs` | Signing must be refused too | Stricter |
| operations `upgrade/` | A second archive; waits for the new limits; a port lock | As strict for 0.4.0 |
| cli `support.rs`, `wallet.rs`; operations `program.rs`; SDK `devnet.ts` | Networks run concurrently on reserved ports | As strict; no timeout is raised |
| SDK `promises/admissions.ts`, `answers.ts` | One exemption narrowed, one removed | Stricter |
| SDK `endpoints.test.ts`, `payments.test.ts`, `tools.ts` | A lone answer must be rejected; one more address and script | Stricter |
| SDK `rpc-sending.test.ts`, executed bytes | Sleeps for the repeat window, then retries on error 4 with the hash | **Looser.** PAY-1 needs a window, but only the general timeout of `waitUntil` bounds the retry. Bound it by the window |
| SDK `wallet-recording.ts` | Awaits the real answer before replacing it | Timing changed to remove a race; no assertion changed |
| Other fixtures in cli, base, execution, follower, history and log | Refactoring, visibility and options | As strict |
| Port of SEC-9 | Four payers; the check that all deliveries share a base block is removed | **Weaker guard**, same verdict. The fix splits them, so a pass counts only if this port fails on 8b6a3d3 |
| Port of SEC-11 | One payer for each item, in one batch | As strict: the same-block guard and the verdict remain |
| Port of SEC-12 | One payer for each item | As strict, and harder for the fix |
| Port of STUCK-16 | Installs stubs; `checkAttribute` also transfers | **Weaker**: it tests the documented stubs. By the docs, an unmodified script still fails |
| Port of STUCK-30 | A 4 s wait and one more transaction before the restarts | Same verdict and guard. The first uptime is longer, so confirm that it fails on 8b6a3d3 |

## From 8fcece0 to 445a405

A model that wrote none of the changes read each changed test and each port of a tester's case, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| base `forced.rs`, the test of SEC-24 | The second call follows after 10, 150 or 1,000 ms, not at once. Exact counts, and a transfer as the rival | **Weaker in timing**, otherwise stricter. The simultaneous case, which failed, is gone. Add a delay of 0, expected to fail if it does |
| SDK `rpc-sending.test.ts`, held receipt (STUCK-29) | Cancels after the hold or 6 s, not at once. A new expected failure replaces at once, but in the pool and behind a nonce gap | **Weaker**: the timing changed, and no test forces a cancellation at once. Keep the old test too, expected to fail |
| SDK `rpc-sending.test.ts`, `newHeads` | The header's number must be at least the newest receipt's, not equal | **Weaker**: an empty block, requested after 3 s, passes it without any repeat. Assert equality with the head before the subscription |
| SDK `payments.test.ts`, another nonce (KNOWN-2) | The first cancellation has 4 s, not 10 s. A loop then discards the results of further ones. The last must be `tooLate` | **Weaker**: a false `cancelled` in the loop passes. Use `catchUnresolved` there |
| SDK `explorer.test.ts`, no sequencer (WRONG-17) | Waits 30 s for the notice, not 12 s. Exact text, and it must disappear | **Weaker limit.** Restore 12 s |
| SDK, ethers' last log (WRONG-27) | Moved to `rpc-idle-chain.test.ts`; 120 s, not 8 s | **Weaker limit.** Restore 8 s |
| SDK, two confirmations (KNOWN-17) | Replaced by real waits of viem and ethers; 120 s, not 5 s | **Weaker limit.** A block now needs a waiting client, so the replacement is justified. Bound it by the idle duration for each confirmation |
| rpc `calls.rs`, `only_pending_and_an_old_latest_block_run_at_the_current_time` | Removed with its function. A devnet test covers an old `latest` block | **Weaker**: the time of `pending`, of an old block by number, hash or `earliest`, and the 12 s boundary lost their checks. Add them |
| Promise check, `answers.ts` | Accepts the new error -32022 from either send method | **Weaker**: only `eth_sendRawTransactionSync` may return it. Require `isSynchronous` |
| SDK `rpc-sending.test.ts`, executed bytes | No sleep and no retry | Restored, as on 8b6a3d3 |
| node `damage.rs`, `validators_with_a_pruned_log_are_rebuilt_in_turn` | Three rebuilds that set the log aside, then a repair | Restored. The second rebuild comes from a deleted store file, not from deleted log keys |
| base `commitments.rs`, f05 | Asserts "invalid signature" in the block builder, and posts the forgery from the named signer | Restored. The pool is judged by its result |
| Port of STUCK-16; SDK `tools.ts`, `Pay.s.sol` | Unmodified scripts without stubs or `--skip-simulation`, and more calls. forge's disk cache is off. The read-only script need not broadcast | Restored. The original's demand for that broadcast was wrong |
| Promise check, `durability`, `fees.ts`, `readers.ts` | No exemption for late blocks. Error 4444 needs the retention's end, or a later event of that node. One more mutation | Stricter, as KNOWN-5 describes. Any event of a node excuses all its earlier blocks |
| Promise check, `faults.ts`; simulation `disks.rs` | No sleep before `/ready` is believed | Stricter, as KNOWN-5 describes |
| Promise check, `model.ts`, two lasting clock steps | Block time may lead by 5 s more, for 21 s, in one new scenario | As strict for all earlier scenarios. The allowance followed a failure, but P4 already stated it. Without `--scenario`, a seed now gives another order |
| Promise check, `admissions.ts` | -32022 counts as an admission, as error 4 does | As strict |
| operations `freezing.rs` | Sends from the frozen rollup again | Restored |
| rollup `window.rs` and `overload.rs`, two `f27_` tests | New, for the removed overload tests | They check the two properties that KNOWN-5 names. The backlog is judged only after 40 s, a time chosen after a failure at 20 s, so the first 40 s have no bound |
| base `forced.rs`, `forced_transactions_for_a_stopped_rollup_delay_no_other_chain` | The last call has nonce 250, not the used nonce 1 | As strict: the old input was an unpaid item, which SEC-24 forbids |
| SDK `rpc-sending.test.ts`, simultaneous sends | A repeat fails only after two reads of the nonce; without them both succeed | As strict for the rule of PAY-25, with both outcomes and methods asserted |
| SDK `rpc-sending.test.ts`, a receipt after the block number | Must be held, not answered at once | As strict for the rule of STUCK-41. ethers' wait has its own test |
| SDK `payments.test.ts`, a lost payment | The wallet shows its transaction | As strict: the old expectation was KNOWN-2, and the old input has a new test |
| SDK `payments.test.ts`, a description | The liar serves both chains and lies in two more fields; then beside correct endpoints | Stricter |
| SDK, a restarted node's transaction (KNOWN-3) | Moved to `rpc-restarts.test.ts`. Exact statuses, nonce and execution. The stopped sequencers are not restarted | As strict: the statuses are read before they resume |
| rpc `missing_blocks.rs`, a message's subscription | Expects `unknown` and then `executed`, not a refusal | As strict for the rule of STUCK-45 |
| storage `corruption.rs` | A ready member must already have the data; no sleeps | Stricter |
| rollup SEC-15 and SEC-25; storage KNOWN-1 | No longer expected to fail. SEC-15 allows 0 requests, not 999 | Stricter |
| history `large_logs_count_towards_the_backlog` | 1,100 MiB, not 3,000 | Stricter |
| storage `harness.rs` | The start waits until members have the registry. Changes take the next sequence, and validators' signatures during a freeze | As strict: the wait removes a race in the setup. It has no timeout |
| log `cluster.rs` and `main.rs`, LOSS-10 | A header names its proposer; an optional follower | As strict: the expected failure still has no follower |
| client `endpoints/tests.rs` | `fetch_answers(1)`; credentials over `https` | As strict |
| Proof vectors and their readers | Recorded again. A decoding error counts as a refusal | Stricter: the old file stays unchanged as version 2, and the new one has its 31 cases and 13 more |
| Planted bugs | None changed | All nine patches apply |
| `scripts/test.sh`, `lint.sh` | The upgrade tests run beside the others | As strict: their exit code is checked |
| Other hunks in base, execution, follower, history, primitives, rollup, rpc, runtime, sequencer, simulation, the command's tests and the SDK | New fields, signatures, imports, extracted functions and added assertions | As strict |
| Port of SEC-9 | Four payers; no check that the deliveries share a base block | **Weaker guard**, as before. The journal reports that it fails on 8b6a3d3, but it no longer reaches the cap, so only the Rust test covers that correction |
| Ports of SEC-11 and SEC-12 | One payer for each item | As strict |
| Port of SEC-16 | The mock starts with a valid snapshot, and its subscription must last 3 s | Stricter: the original no longer reached the slow download |
| Port of STUCK-30 | A 4 s wait and one more transaction before the restarts | Same verdict and guard. The journal reports that it fails on 8b6a3d3 |
| Port of LOSS-16 | Also restarts a node that decides to replay; a skipped block's receipt is required | Stricter verdict, but a pass need not include a backfill. A cluster test covers that restart |
| The overload script of KNOWN-7 | New | It has no original |

### What followed

The developers restored the tests of SEC-24, KNOWN-2 and WRONG-17 in `83beb81`, and changed those of the RPC server in `f980fdb`.
The waits on an idle chain have 30 s, not 5 and 8 s, because the fix's own delay is up to 9 s.

The promise check then failed once with "timed out waiting for the outcome of every message", although every message had one. Its readers
polled `eth_blockNumber` after receipts, which asks for empty blocks (WRONG-27), so no chain was idle for 3 s. After the load they now
poll the latest block instead. The wait and its timeout are unchanged. Counting only blocks with receipts also passed, and was dropped
because it no longer required that chains become idle.

## From 445a405 to 98967c8

A model that wrote none of the changes read each changed test and five new ports of testers' cases, and ran nothing.
The first ten rows follow up the weakenings of the previous section.

| Test | Change | Verdict |
|---|---|---|
| base `forced.rs`, SEC-24 | A new test sends both calls at once, with the old seed, and requires exactly one item after 120 blocks. A new expected failure covers a rival that reaches one validator | Restored, and stricter |
| SDK `rpc-sending.test.ts`, held receipt (STUCK-29) | The forced cancellation without a delay is back, expected to fail. The test with 6 s is unchanged | Restored |
| SDK `rpc-sending.test.ts`, `newHeads` | The header's number must equal the newest receipt's. The setup is repeated if it misses the rule's 2 s | Restored: a repeat depends only on elapsed time, and the assertion runs once |
| SDK `payments.test.ts`, another nonce (KNOWN-2) | The first cancellation has 10 s, and each further one must be unresolved | Restored |
| SDK `explorer.test.ts`, no sequencer (WRONG-17) | Waits 12 s for the notice | Restored |
| rpc `calls.rs`, the time of a call | A unit test has the seven old inputs, with the 12 s boundary | Restored, for the new rule |
| Promise check, `answers.ts`, `record.ts` | -32022 is gone. A repeat is -32003 from either send method, and needs the text "repeated send" and the hash | As strict for the rule of PAY-32, so `isSynchronous` no longer applies. `admissions.ts` reads only the code, but `answers.ts` reports any other -32003 of a send |
| SDK, ethers' last log (WRONG-27) | 30 s from the transfer, not 120 s | **Partly restored**: the original limit was 8 s. The fix needs up to 9 s, and the other 21 s are a margin |
| SDK, confirmations (KNOWN-17) | 30 s, not 120 s | **Partly restored**: the original limit was 5 s, and the new one does not depend on the number of confirmations |
| Port of SEC-9 | None | **Weaker guard**, as before |
| SDK `rpc-idle-chain.test.ts`, a call's time | The time must be that of any later block, not of the latest one | **Weaker**: a call that sees an older empty block passes. The old assertion raced with a further block. Accept only blocks from the number that was read before the call |
| Promise check, `readers.ts`, `main.ts` | After the load, readers poll the latest block, not `eth_blockNumber` | **Workload changed after a failure, and narrower.** The old polls requested empty blocks, as documented, so the change is justified, and the wait is unchanged. But no `eth_blockNumber` answer is checked after the load. Add one to each endpoint's final read |
| Promise check, `freshness.ts` | A read of the latest block also bounds earlier answers from above | As strict during the load. After it, such reads are bounded only by each other, which the same addition corrects |
| rollup `mempool/tests.rs`, `forced_call_that_validators_do_not_order_frees_its_nonce` | Timers fire in every second, not at 2, 9 and 40 s. Exact resubmissions. Judged at 20 s, not 40 s | **Timing changed**, justified by WRONG-33: a gap between timers now means a halt, which has a new test. Stricter for a forced call. **Narrower** for an ordinary transaction, which must stay for only 20 s; run that case to 40 s |
| history `releases.rs`, `pages_from_a_peer_restore_the_proofs_that_a_snapshot_skipped` | With two stored blocks, the pruning time is 2,001 ms, not 1 ms. Two more assertions | As strict: the stored prefix is now kept (LOSS-4). The expected index is the same, and the case without stored blocks still uses 1 ms |
| SDK `rpc-sending.test.ts`, simultaneous sends; `transport.test.ts` | A repeat has code -32003, not 4 or -32022 | As strict for the rule of PAY-32 |
| SDK `rpc-restarts.test.ts`; cli `status.rs` | Added assertions | Stricter |
| Other hunks in base, log, rpc's `store.rs` and the SDK | Imports, a new field, and one more rollup for a new test | As strict |
| Ports of PAY-6 (two cases), PAY-18 and WRONG-11 | Delete `rpc/transactions` while the nodes are down | As strict: that restores the trigger, a lost pool. Guards and verdicts are unchanged. The journal reports that each fails on 8b6a3d3 |
| Port of SEC-7 | Each mock posts its own attestation | As strict: the commitment must still be finalized, and the verdict is unchanged. The journal reports that it fails on 8b6a3d3 |

### What followed

The promise check reads `eth_blockNumber` again in its final read. The two other weakenings remain.

Its seed 711, shard 1 of 4, then failed with "timed out waiting for a receipt for every signed nonce". During a freeze, the sender that believes each refusal had signed
about 120 variants of one nonce. It asked for their receipts one after another, and a node holds each request for an unknown hash for a second, so one round outlasted the
timeout. It now asks for all at once, with the same timeout. A model that did not write that change found its limits and assertions
unchanged, and its timing more lenient: slow lookups of unknown hashes no longer add up to a timeout.

The RPC server's weakened tests were then restored as follows.

| Test | Change |
|---|---|
| The waits of 30 s on an idle chain | They stay, because a shorter one would assert the machine's speed. `each_confirmation_on_an_idle_chain_takes_three_seconds_of_polls_and_half_a_second` bounds the node's part in virtual time, and the filter's unit test has its 5 s to the millisecond |
| A call's time | Only a block from the number that was read before the call |
| `forced_call_that_validators_do_not_order_frees_its_nonce` | Judged at 20 s and at 40 s |
| `f27_overloaded_chain_stays_at_its_capacity_with_a_bounded_backlog` | The backlog has a falling bound at every step, and the chain must be busy in each 10 s |

## From 0fa3e68 to a5bfd54

A model that wrote none of the changes read each changed or new test and one port of a tester's case, and ran nothing.
The first six rows follow up the weakenings of the previous section.

| Test | Change | Verdict |
|---|---|---|
| SDK `rpc-idle-chain.test.ts`, a call's time | Only a block from the number that was read before the call | Restored |
| rollup `mempool/tests.rs`, `forced_call_that_validators_do_not_order_frees_its_nonce` | Judged at 20 s and at 40 s | Restored |
| rollup `window.rs`, `f27_overloaded_chain_stays_at_its_capacity_with_a_bounded_backlog` | A falling bound at every step, and a busy chain in each 10 s | Restored, and stricter: at each capacity the bound reaches the old 600 ms before 40 s |
| SDK, the waits of WRONG-27 and KNOWN-17 | Still 30 s. Two Rust tests bound the node's part: 3 s of polls and 500 ms for each confirmation, and 5 s for a filter | **Partly restored**: the node's delays are exact, but the libraries' waits had 8 and 5 s |
| Promise check, the lookup of all variants at once | None | More lenient in timing, as before |
| Port of SEC-9 | A transfer behind the four calls must be in the first of their blocks. If validators split them, all calls and sends must have run before anyone relays | Guard restored, and the verdict is stricter. The fix keeps it from the cap, so only the Rust test covers that correction |
| SDK `rpc-sending.test.ts`, a replacement at once (STUCK-29) | The expected failure is replaced: one lookup of a gapped receipt must take under 100 ms, in any number of attempts | **Weaker**: nothing is replaced any more, and the limit no longer covers the read of the transaction. The old test raced, and a held receipt still fails the new one. Replace the transaction after the read, and require that viem's wait reports it |
| The tester's script of STUCK-37, by its journal file | Waits 90 s, not 30 s | **Weaker limit.** The original still fails, because a storage node needs about 45 s. The docs state that wait |
| cli `missing_history.rs` | A retention of 1 s, not an hour | **Setup changed after a failure**, justified: the fix of LOSS-4 fills the old gap. Assertions are unchanged, `restore_verifier` still requires the gap, and queues this short are never pruned |
| rpc `missing_blocks.rs`, three setups | Verifiers' pages of older blocks are dropped | As strict: that restores the trigger, and the assertions are unchanged |
| rollup `resolved_proofs.rs`, LOSS-24 | Replaced by a test of the RPC server that verifies both kinds of proof after two outages, and requires 4444 for the gaps | As strict for the earlier proofs. The old test also required the gap, which every peer had deleted |
| rollup `resolved_proofs.rs`, LOSS-4 | The expected failure is replaced: equal headers and receipts after each node's rebuild, without the 10 s wait | Stricter. The loss of every node is still expected to fail |
| rollup `resolved_proofs.rs`, LOSS-25 and LOSS-26 | No longer expected to fail. LOSS-26 fetches a delivery of all 40 entries | Stricter |
| rollup `resolved_proofs.rs`, `get_first_index` | The guard is an import or an incomplete history, not an earliest block above 1 | As strict: a node now copies its blocks |
| history `releases.rs` | Three assertions on the deleted mark and `is_entry_older` are removed | As strict: two cluster tests check both sides of the new rule of LOSS-25 |
| base `clocks.rs`, WRONG-10 | The offset of one minute must pass. A new expected failure has an offset of 15 s that lasts 15 s | Stricter. The new passing case corrects 15 s after 8 s; the documented bound of 10 s has no test |
| base `forced.rs`, SEC-24 | The unseen rival must force no item, with the old seed, in three variants. A new expected failure has 64 earlier transfers | Stricter |
| node `damage.rs`, HALT-16 | No longer expected to fail | Stricter |
| follower, the newest certificate | Five starts with power losses | Stricter: the first is the old test |
| follower `update_queue.rs`, large updates | Compressed updates of the same size; the queue must be empty | As strict |
| rollup `stopped_rollups.rs` | The old test is the case without an unpruned validator; two more cases | Stricter |
| rpc `filters.rs`, a filter's missed block | Adds a pruned block, and the boundary at 5,000 and 5,001 ms | Stricter |
| SDK, PAY-35 | Moved to `rpc-sending.test.ts`, with stopped sequencers and two timeouts. No longer expected to fail | Stricter |
| SDK `rpc-restarts.test.ts`, WRONG-36 and STUCK-52 | No longer expected to fail. The logs must not be empty; the filter is polled only before the others | Stricter |
| SDK `rpc-sending.test.ts`, a repeated synchronous send | Its setup and cleanup are a function | As strict |
| Planted bug `unknown-asset-stops-chain` | The error has its new field | As strict: the same fault |
| Other hunks in base, follower, history's fixture, log, sequencer and the SDK | Signatures, imports, a receipts root, a test's name and an option | As strict |
| New expected failures: WRONG-10, SEC-24, KNOWN-8, PAY-43 | New | Each asserts the right behaviour. The three in Rust are deterministic, and a `todo` cannot fail CI |
| Other new tests | New | Each can fail. On a slow machine, the lost filter answers, the 4 MiB of deliveries and the order of endpoints can miss a regression, but do not fail. `one_peers_backlog_of_requests_for_batches_does_not_precede_anothers` runs in real time, with a margin of 2,000 answers |

### What followed

The test of STUCK-29 is now two: viem must report a real replacement, and a gapped receipt must not be held on a node whose hold is ten minutes.
STUCK-46, STUCK-56, STUCK-60 and KNOWN-10's hops are known issues again, with expected failures.

The tester's case of STUCK-6 failed in its setup, because a rebuilt node now copies its blocks. Its port has a retention of 1 s instead of a week, and passes.
That of PAY-14 failed twice in its setup, under load: no block was pruned within 90 s. A segment is closed only by the next write, as in 8b6a3d3, and the case
writes nothing while it waits. In eight runs, two had pruned nothing after 30 s, and both did after one more transfer.

## From a5bfd54 to ee9e678

A model that wrote none of the changes read each changed or new test and one port of a tester's case, and ran nothing.
The first row follows up a weakening of the previous section.

| Test | Change | Verdict |
|---|---|---|
| SDK `rpc-sending.test.ts`, a gapped transaction (STUCK-29) | The lookup under 100 ms is replaced by two tests: a null within 120 s on a node whose hold is ten minutes, and viem's report of a real replacement | Restored: every hold starts with `receipt_wait_ms`, so it outlasts the timeout, and there is one attempt. The second test replaces only after viem's first search, so only the first shows the fix |
| node `identity.rs`, `the_previous_release_refuses_a_directory_once_this_one_has_checked_it` (LOSS-17) | The test now calls `claim_before_start` itself | **Weaker**: its assertion is unchanged, but the claim has moved from `check_directory` to `start_node`, and no test requires that call. By reading, the new test of a full disk passes without it, through the later claim. Make a service's start fail on an old directory, and require the suffix. Since added: `a_node_claims_a_directory_of_the_previous_release_before_its_services_start` |
| node `replicas.rs`, `one_peers_backlog_of_requests_for_batches_does_not_precede_anothers` | The other peer asks once an empty request behind the backlog is answered | Stricter: the backlog has arrived, earlier answers count, and each must succeed. The limit is unchanged. It still runs in real time, and its margin of 2,000 answers now includes the backlog's arrival |
| SDK `transport.test.ts`, a taken nonce (WRONG-48) | At least 400 ms, not 140 ms | Stricter. A slow machine cannot fail a lower bound |
| SDK `transport.test.ts`, two processes | Adds a chosen nonce. The mock's balance is 10^18, not 0 | Stricter. The balance is needed, because the salt must now be affordable (WRONG-47) |
| SDK `explorer.test.ts`, unsampled nodes | Leaves the previous page before it installs its route | As strict: that removes a race in the setup. The assertion and its timeout are unchanged |
| SDK `support/tools.ts` | forge's setup is a function | As strict |
| base `lying_validators.rs`, log `cluster.rs` | The new field `followers` | As strict: the log's cluster lists its follower, also for LOSS-10's expected failure |
| Port of STUCK-6 | A retention of 1 s, not a week | **Setup changed after a failure**, justified: the fix of LOSS-4 fills the old gap. The verdict, the 10 s and the guard that requires 4444 are unchanged, so it is as strict. But no run on 8b6a3d3 is recorded, the bug's journal file still says that the tester's case passes, and `--control` may now prune too |
| Port of `5-short-pages-prolong-copy.mjs` | None was found | Not reviewed |
| New expected failures in Rust: KNOWN-10 (two), LOSS-34, STUCK-46 | New | Each asserts the right behaviour, is deterministic, and names its id only in the last assertion. LOSS-34's accepts `Ok(None)`; it should require the block |
| New expected failures in the SDK: WRONG-41, WRONG-49, WRONG-50, STUCK-56, STUCK-60 | New | Each asserts the right behaviour. A `todo` cannot fail CI whichever way its race ends, no ordinary test follows one in its file, and WRONG-49's aborted request is caught. WRONG-50's checks only the order, so a skipped page or an ended filter passes; it should also require every log |
| Other new tests | New | Each can fail. The poll during an uninstallation can miss its race, but does not fail by it |

Each row of the README's known issues has an expected failure that `scripts/test.sh` runs, except **KNOWN-14**, which has none because CI has no timed tests.
Among the rows with several parts, these parts have none: LOSS-4's lost blocks, WRONG-49's restart, STUCK-29's overload, SEC-24's jump of the base fee,
PAY-43's equal or unaffordable salt, and KNOWN-9's state over 8 GiB and audit.
STUCK-29's overload, SEC-24's jump and PAY-43's two salts have since got theirs.

## From f18c758 to 4802778

A model that wrote none of the changes read each changed or new test and the ports of eight testers' cases, and ran nothing.
For `lies.rs`, `check.ts`, `mutations.ts` and `load.ts`, it read the whole change since 8b6a3d3.

| Test | Change | Verdict |
|---|---|---|
| cli `missing_history.rs`, `a_pruned_transaction_never_has_an_empty_list_of_messages` | Its 360 s start after the large transactions | **Weaker limit, changed after a failure.** It bounds only the setup, and the assertions are unchanged |
| cli `missing_history.rs`, `missing_history_gives_right_answers_or_names_the_cause` | If the latest block is empty, it adds a transfer and rebuilds again, in at most ten rounds | **Setup changed after a failure** whose cause is unknown. The assertions are unchanged |
| cli `client.rs`, `one_url_proves_a_replacement_among_many_blocks` | The filler counts its own nonces | **Workload changed after a failure** that the client caused. As strict for the replacement. That cause is now STUCK-80, with an expected failure |
| rollup `resolved_proofs.rs`, LOSS-4 and LOSS-34 | No longer expected to fail. Both wait for the replay. LOSS-4's moved to `retained_history.rs`, with real pruning instead of withheld batches | Stricter in content: they compare entries and blocks. **More lenient in timing**: the old ones asserted at readiness |
| log `rejoin.rs`, HALT-19; settlement `emergency.rs`, STUCK-74; SDK `rpc-filter-websockets.test.ts`, STUCK-76 | New in this range, and then expected to fail, because their fixes were undone | They assert the same behaviour. STUCK-74's case of a lying leader was removed. HALT-19's id is not in its last assertion, but a later failure would fail CI |
| rollup `resolved_proofs.rs`, the copies; rpc `missing_blocks.rs` | Batches are withheld | As strict: otherwise the replay would pass the former, and fill the latter's gap |
| storage `rebuilds.rs`, skipped batches | A retention of 10 s, not 20 s | Setup changed after a failure, and as strict: batches are still kept for 20 s |
| `operations`, `rollups_rebuild_from_the_snapshots_of_every_release` | Waits for a log line of the import, not an earliest block above 1 | As strict: only an import writes that line, and the archives hold no logs |
| SDK `message-fees.test.ts`, a risen price | Burns gas concurrently, and sends up to five times | Workload changed after a failure, and as strict: the threshold is unchanged, and it repeats only if the price has fallen back |
| SDK `rpc-memory.test.ts` | A refused poll keeps its filter, and the log must then arrive once | Stricter |
| SDK, WRONG-49 and WRONG-50 | No longer expected to fail. Every log, once and in order, and also after a restart. Ten rounds on the operator, not 30 s on a verifier | Stricter. Unguarded requests could meet the rate limit on a fast machine, so that limit is now lifted |
| SDK `tools.test.ts`, STUCK-56 and STUCK-60 | No longer expected to fail. The deadline is 30 s, not 8 s | Stricter. With 8 s it was a timed test. The idle time still exceeds the deadline |
| Other hunks in history, rollup, rpc, `operations` and the SDK | Extracted setups, options, one more rollup, and a restart that waits for the process's exit | As strict |
| simulation `committee/lies.rs` | Forged messages have `fee_change_count: 0` | As strict. No forgery varies the new field |
| Promise check, `check.ts` | Error 4444 is accepted only past the retention or after that node's fault. Blocks of the final read must be served too | Stricter. Any later event of a node still excuses its block |
| Promise check, `mutations.ts` | Adds "every block is called pruned" | Stricter. Only a run with a retention reaches the new rule |
| Promise check, `load.ts` | Looks up all variants at once | **More lenient in timing**, as recorded above. Limits and assertions are unchanged |
| Ports of PAY-6 (two cases), PAY-18 and WRONG-11 | Delete `rpc/transactions` while the nodes are down | As strict: that restores the lost pool, and the verdicts are unchanged |
| Port of PAY-14 | Sends a transfer each second while it waits for the pruning | As strict: the 90 s and the verdict are unchanged |
| Port of SEC-16 | The mock starts with a valid snapshot, and its subscription must last 3 s | Stricter: it reaches the slow download. Its 100 s start 3 s later |
| Port of STUCK-6 | A retention of 1 s | As strict: the guard still requires 4444. No run on 8b6a3d3 is recorded |
| Port of STUCK-16 | No disk cache, and the read-only script need not broadcast | As strict: `InvalidFEOpcode` is still the verdict |
| New expected failures in Rust: LOSS-4, SEC-24, SEC-49, STUCK-80 | New | Each asserts the right behaviour, and names its id only in the last assertion. STUCK-80's runs in real time, but only exceeds a lower bound |
| New expected failures in the SDK: PAY-43, PAY-47, PAY-49, STUCK-29, STUCK-56, STUCK-67, STUCK-70, WRONG-55, WRONG-56 | New | Each asserts the right behaviour, and a `todo` cannot fail CI |
| Other new tests | New | Each can fail, and no other race was found. STUCK-71's was not run without its fix. STUCK-72's covers the retry but not its callers, and LOSS-37's not the line that passes the setting |

Each row of the README's known issues has an expected failure that `scripts/test.sh` runs, except **KNOWN-14**, and each expected failure has a row.
SEC-48 shares those of KNOWN-10, and has none of its own. Each bug from STUCK-64 on has a journal file.

## After 184a2ef

The model testers of each fix, who wrote none of it, read the existing tests that it changed, and ran none of them.

| Change | Verdict |
|---|---|
| The runner's comparison of polled results (WRONG-60) | The first fix was **weaker**, and was tightened to the outcome that the return states. The tightening was not reviewed |
| The explorer's unit test of `select_newest` (WRONG-61) | Deleted with the function. Its case of a postdated message had no replacement, and now has one |
| `nodes_with_a_retention_restore_their_blocks_if_no_storage_node_has_a_retention_setting` (LOSS-39) | **Narrower**: it sets the retention before the history. [LOSS-39](../bugs/LOSS-39-snapshot-spacing.md) has the rest |
| The notice's tests (SEC-49, STUCK-74), and the seed of STUCK-82 | None is weaker; three lost `should_panic`. The test of a half-full cap now passes by the input's age, and the cap's condition in bytes has no test |
| The other tests of storage, the clients and `host` | As strict or stricter |

`two_clients_drive_a_prepared_network_once` failed `runner:unresponsive-nodes` once, at a load average of about 250. With 14 busy loops on its two cores it failed 1 of 3 runs, because
an endpoint's requests timed out; with 6 or none, 0 of 6. The test is unchanged, but now prints the report's notes.

The eleven ports of cases were written again from the descriptions above, and not reviewed again. Each shows its bug on 8b6a3d3, including STUCK-6's. On 0849bea, 114 of the 115 cases passed.
SEC-23's slowest transfer took 2,778 ms of an allowed 2,500 at a load average of 90 to 170, when an unrelated rollup was twice as slow too. Its one rerun, at 70, took 1,090 ms.
