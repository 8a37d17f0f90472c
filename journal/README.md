# Journal

`decisions/` has a file for each design decision, with its options, numbers and wrong guesses. `bugs/` has one for each bug, with its cause, fix and test.
An entry describes the code of its time, so a later one may replace it; the [manual](../README.md#documentation) describes the present.
Models wrote the entries, and the reviews and tests that they cite. `scripts/index-journal.sh` rewrites the two full lists below.

## Main decisions by subsystem

| Subsystem | Entries |
|---|---|
| Messages and value | [001-replay-and-ordering](decisions/001-replay-and-ordering.md), [002-expiry-and-refunds](decisions/002-expiry-and-refunds.md), [003-base-ledger-as-a-chain](decisions/003-base-ledger-as-a-chain.md), [004-forced-items](decisions/004-forced-items.md), [gateway-and-supply](decisions/gateway-and-supply.md), [release-log](decisions/release-log.md), [freezing](decisions/freezing.md) |
| Fees | [base-fee](decisions/base-fee.md), [message-fees](decisions/message-fees.md), [forwarding-price](decisions/forwarding-price.md) |
| Rules and membership | [rules-versions](decisions/rules-versions.md), [rules-features](decisions/rules-features.md), [registry-checks](decisions/registry-checks.md), [membership-rules](decisions/membership-rules.md) |
| Consensus | [log-runtime](decisions/log-runtime.md), [log-leader-schedule](decisions/log-leader-schedule.md), [validator-rejoin](decisions/validator-rejoin.md), [validator-rebuilds](decisions/validator-rebuilds.md), [finality-stalls](decisions/finality-stalls.md) |
| Ordering and relaying | [batch-schedule](decisions/batch-schedule.md), [batch-storage](decisions/batch-storage.md), [sequencer-failover](decisions/sequencer-failover.md), [relay-path](decisions/relay-path.md), [gap-after-a-stall](decisions/gap-after-a-stall.md) |
| State | [state-trie](decisions/state-trie.md), [state-shards](decisions/state-shards.md), [state-in-nodes](decisions/state-in-nodes.md), [past-state](decisions/past-state.md), [speculation-and-rollback](decisions/speculation-and-rollback.md) |
| History, snapshots and age | [history-index](decisions/history-index.md), [retention](decisions/retention.md), [incremental-snapshots](decisions/incremental-snapshots.md), [catch-up-state-machine](decisions/catch-up-state-machine.md), [damaged-data](decisions/damaged-data.md), [costs-of-age](decisions/costs-of-age.md) |
| Pool and overload | [transaction-pool](decisions/transaction-pool.md), [mempool-crate](decisions/mempool-crate.md), [admission-by-queueing](decisions/admission-by-queueing.md), [client-queueing](decisions/client-queueing.md), [slow-nodes](decisions/slow-nodes.md), [starved-operators](decisions/starved-operators.md) |
| RPC and clients | [rpc-server](decisions/rpc-server.md), [rpc-isolation](decisions/rpc-isolation.md), [payment-identity](decisions/payment-identity.md), [client-verification](decisions/client-verification.md), [endpoint-selection](decisions/endpoint-selection.md) |
| Speed and scale | [time-budget](decisions/time-budget.md), [time-budget-24-machines](decisions/time-budget-24-machines.md), [throughput](decisions/throughput.md), [sender-recovery](decisions/sender-recovery.md), [scaling-out](decisions/scaling-out.md), [link-delays](decisions/link-delays.md) |
| Layout and testing | [crate-layout](decisions/crate-layout.md), [test-time](decisions/test-time.md), [simulation](decisions/simulation.md), [independent-check](decisions/independent-check.md), [workload-runner](decisions/workload-runner.md) |

## Bugs by mechanism

An id's prefix is the harm: `LOSS` of data or funds, a `HALT`, a `PAY`ment made twice or not at all, a `WRONG` answer, `SEC`urity, a `STUCK` user, or an issue that was
`KNOWN` before it had an id. Six mechanisms caused over half of the 359 entries up to commit 639ee01, by a model's classification.

| Mechanism | Count | Start with |
|---|---|---|
| Client payment state and endpoint selection | 59 | [PAY-5](bugs/PAY-5-retry-during-resume.md), [PAY-12](bugs/PAY-12-forced-payment-reported-replaced.md), [PAY-20](bugs/PAY-20-lone-refusal.md), [STUCK-80](bugs/STUCK-80-rust-client-reuses-nonce.md), [WRONG-39](bugs/WRONG-39-one-of-two-endpoints.md) |
| Snapshots, retention and repair | 56 | [LOSS-4](bugs/LOSS-4-replay-from-older-snapshots.md), [LOSS-5](bugs/LOSS-5-omitted-messages.md), [LOSS-39](bugs/LOSS-39-snapshot-spacing.md), [LOSS-41](bugs/LOSS-41-replay-omits-entries.md), [STUCK-87](bugs/STUCK-87-false-earliest-height.md), [KNOWN-9](bugs/KNOWN-9-store-journals.md) |
| Filters and subscriptions | 34 | [WRONG-41](bugs/WRONG-41-unsent-filter-logs.md), [WRONG-55](bugs/WRONG-55-answer-to-closed-peer.md), [WRONG-56](bugs/WRONG-56-unsent-filter-logs-skip.md), [STUCK-62](bugs/STUCK-62-restart-ends-listener.md) |
| The pool and its log | 20 | [PAY-31](bugs/PAY-31-restored-transactions.md), [PAY-33](bugs/PAY-33-repeat-reorders-restore.md), [PAY-39](bugs/PAY-39-halt-expires-restored-pool.md), [PAY-41](bugs/PAY-41-drop-during-restore.md) |
| Equal payments | 18 | [PAY-1](bugs/PAY-1-equal-payments.md), [PAY-25](bugs/PAY-25-repeat-read-as-low-nonce.md), [PAY-43](bugs/PAY-43-faked-repeat.md), [PAY-47](bugs/PAY-47-ethers-fallback.md), [PAY-49](bugs/PAY-49-latest-nonce.md) |
| Validator rejoin | 10 | [LOSS-10](bugs/LOSS-10-restored-vote-mark.md), [LOSS-22](bugs/LOSS-22-restored-validators-ignore-followers.md), [HALT-19](bugs/HALT-19-restore-without-vote-marks.md), [HALT-20](bugs/HALT-20-stale-survivor.md) |

## All decisions

- [Replay and ordering: one counter per channel](decisions/001-replay-and-ordering.md)
- [Expiry and refunds: only the destination decides](decisions/002-expiry-and-refunds.md)
- [The base ledger runs as chain 0](decisions/003-base-ledger-as-a-chain.md)
- [Forced items make their own block](decisions/004-forced-items.md)
- [Following the base layer without trusting a validator](decisions/005-following-the-base-layer.md)
- [Admission and overload](decisions/admission-and-overload.md)
- [Admission by queueing](decisions/admission-by-queueing.md)
- [Admitted transactions that a run left unfinalized](decisions/admitted-but-unfinalized.md)
- [The archive](decisions/archive.md)
- [An audit that can disagree with the nodes](decisions/audit.md)
- [One backfill restores what a snapshot skips](decisions/backfill.md)
- [The baseline, and the workloads since](decisions/baseline.md)
- [Each chain has a base fee that follows its backlog](decisions/base-fee.md)
- [Compressing batches](decisions/batch-compression.md)
- [One batch for each base block](decisions/batch-schedule.md)
- [Batches in segment files, pruned below k snapshots](decisions/batch-storage.md)
- [A benchmark that cannot pass vacuously](decisions/benchmark-verdicts.md)
- [One channel at 60,000 messages a second](decisions/busy-channels.md)
- [The log with 400 busy rollups](decisions/busy-rollups.md)
- [Calls and estimates](decisions/calls-and-estimates.md)
- [Catching up without delaying the healthy nodes](decisions/catching-up-under-load.md)
- [Catch-up that keeps its progress](decisions/catch-up-state-machine.md)
- [Snapshots in chunks that are verified alone](decisions/certified-snapshots.md)
- [SIMD signatures that libraries check](decisions/checked-simd.md)
- [How the clients use unchecked queueing](decisions/client-queueing.md)
- [What the client proves](decisions/client-verification.md)
- [Block time under wrong clocks](decisions/clock-steps.md)
- [Contract code within the state's memory limit](decisions/code-in-the-memory-budget.md)
- [Keeping BBR off the nodes' sockets](decisions/congestion-control.md)
- [Two of the prototype's four scheduling changes](decisions/contended-scheduling.md)
- [Swaps, and the speed of contracts](decisions/contract-speed.md)
- [A start reads the newest data, and a scan reads the rest](decisions/costs-of-age.md)
- [What the fixes after 8b6a3d3 cost under load](decisions/cost-of-the-fixes.md)
- [CPU shares](decisions/cpu-shares.md)
- [Crates grouped by subsystem](decisions/crate-layout.md)
- [One mechanism for damaged files and refused resources](decisions/damaged-data.md)
- [EIP-7702 delegations](decisions/delegations.md)
- [From a topology file to running nodes](decisions/deployment.md)
- [What the nodes write, and why a shared disk stalled](decisions/disk-writes.md)
- [Selecting endpoints in the Rust client](decisions/endpoint-selection.md)
- [Speed of block execution](decisions/execution-speed.md)
- [One immutable state per block](decisions/execution-state.md)
- [What the explorer may claim](decisions/explorer-truthfulness.md)
- [Parts of the failure catalogue that have no test of their own](decisions/failure-kinds.md)
- [A node that falls behind](decisions/falling-behind.md)
- [The feed's lag across clock steps](decisions/feed-lag-and-clock-steps.md)
- [Figures of earlier versions on many machines](decisions/figures-many-machines.md)
- [Figures of earlier versions on one machine](decisions/figures-one-machine.md)
- [Finality catches up at once after a stall](decisions/finality-stalls.md)
- [The last measurements against the previous release](decisions/final-measurements.md)
- [Final review](decisions/final-review.md)
- [Finding moved and unreachable validators](decisions/finding-validators.md)
- [One admission job for a flooded chain](decisions/flood-admission.md)
- [A price of forwarding](decisions/forwarding-price.md)
- [Revoking a key, and freezing a rollup](decisions/freezing.md)
- [A further finality wait after a stall](decisions/gap-after-a-stall.md)
- [The gateway inside revm, with nothing minted or burned](decisions/gateway-and-supply.md)
- [Hardening: released data, corruption and lying peers](decisions/hardening.md)
- [Finalized history: append in memory, index in sorted runs](decisions/history-index.md)
- [Idle connections make room](decisions/idle-connections.md)
- [Importing a rollup from a state dump](decisions/importing-rollups.md)
- [Snapshots whose cost follows the changes](decisions/incremental-snapshots.md)
- [An independent check of the promises](decisions/independent-check.md)
- [The independent check of the final code](decisions/independent-check-of-the-final-code.md)
- [The independent check of rules version 4](decisions/independent-check-of-version-4.md)
- [Issuers that mint and burn](decisions/issuers.md)
- [Issuing an added asset on an idle ledger](decisions/issuing-added-assets.md)
- [A rollup that joins a running network with its state](decisions/joining-with-state.md)
- [Skipping a leader by its votes, before its first late proposal](decisions/lagging-leaders.md)
- [What the last cleanup deleted, merged and kept](decisions/last-cleanup.md)
- [Leader terms for validators in several regions](decisions/leader-terms.md)
- [Distance on one machine](decisions/link-delays.md)
- [Locked funds, the tokens' zero address and the ledger's precompiles](decisions/locked-funds.md)
- [Log leaders rotate, and propose before their parent is certified](decisions/log-leader-schedule.md)
- [Consensus runs on the node's own runtime and network](decisions/log-runtime.md)
- [The consensus journal lives in memory, behind a write-ahead log](decisions/log-storage.md)
- [Power loss, partitions and lost machines under load](decisions/machine-faults.md)
- [A manual arranged by the reader's task](decisions/manual.md)
- [400 and 1,000 rollups on one machine](decisions/many-rollups.md)
- [The mechanisms and their thresholds](decisions/mechanisms.md)
- [Rules for replacing validators, storage nodes and governors](decisions/membership-rules.md)
- [Naming another member's failing node](decisions/member-health.md)
- [One crate owns a pending transaction](decisions/mempool-crate.md)
- [A message pays its destination, as gas of the sending transaction](decisions/message-fees.md)
- [Timeouts that do not depend on a message's size](decisions/narrow-links.md)
- [Offloading a starved node's batches is not adopted](decisions/offloading.md)
- [An hour on separate machines](decisions/one-hour.md)
- [Outbox proofs and the consumed set](decisions/outbox-proofs.md)
- [Outbox storage: keep the entries, recompute the low nodes](decisions/outbox-storage.md)
- [Overload by client](decisions/overload-by-client.md)
- [State at any block of the last hour](decisions/past-state.md)
- [One identity for a payment](decisions/payment-identity.md)
- [Payment logs and references](decisions/payment-references.md)
- [Planning a placement](decisions/placement-planner.md)
- [A restart costs no timeout](decisions/planned-restarts.md)
- [The docs compared with the promises of 8b6a3d3](decisions/promises-compared.md)
- [Read replicas](decisions/read-replicas.md)
- [Reading the state of a recent block](decisions/recent-states.md)
- [Why refusals outlasted an overload](decisions/refusals-with-idle-cores.md)
- [Where a payment's time goes across regions](decisions/region-latency.md)
- [Changes get the checks and the notice of a genesis](decisions/registry-checks.md)
- [What a relayer receives](decisions/relayer-sharding.md)
- [Relaying from committed state](decisions/relay-path.md)
- [Commitments bind a log of releases, and the base layer keeps a balance for each chain](decisions/release-log.md)
- [Response times of commands, RPC methods and explorer pages](decisions/response-times.md)
- [Thirty minutes under retention](decisions/retention.md)
- [One retention floor, and certified snapshots](decisions/retention-floor.md)
- [A rollup that retires](decisions/retiring-rollups.md)
- [A model's review of the changes after 639ee01](decisions/review-after-639ee01.md)
- [Independent checks of the tests that the fixes changed](decisions/review-of-changed-tests.md)
- [Review of the overload design](decisions/review-of-overload.md)
- [A model's review of the state on disk](decisions/review-of-state.md)
- [A review of validator epochs and membership](decisions/review-of-validator-epochs.md)
- [The fixed CPU cost of a rollup node](decisions/rollup-node-cpu.md)
- [Persistence, replay and snapshots of a rollup node](decisions/rollup-recovery.md)
- [Simulating a route before it is signed](decisions/route-simulation.md)
- [Keeping one client from exhausting the RPC server](decisions/rpc-isolation.md)
- [The RPC server: fitting wallet libraries, and keeping readers away from the chain](decisions/rpc-server.md)
- [One table of named features instead of comparisons of rules versions](decisions/rules-features.md)
- [A network adopts new rules at a height, and every header states them](decisions/rules-versions.md)
- [One runtime handle for production and simulation](decisions/runtime-handle.md)
- [Why `rush.toml` passes on some runs and not on others](decisions/rush-margin.md)
- [From 6 to 24 machines](decisions/scaling-out.md)
- [Sender recovery](decisions/sender-recovery.md)
- [One model of the slot chain, and timeouts in base blocks](decisions/sequencer-failover.md)
- [One peer's share of sequencing and storage](decisions/sequencer-fair-shares.md)
- [Why a running network cannot shorten its block time](decisions/shorter-block-time.md)
- [Holding wallets before they sign](decisions/signing-window.md)
- [Simulation of the whole network](decisions/simulation.md)
- [A slow node is left as a dead one is](decisions/slow-nodes.md)
- [Speculation and rollback on a rollup node](decisions/speculation-and-rollback.md)
- [Standard contracts at their usual addresses](decisions/standard-contracts.md)
- [Refusing transactions does not yet rescue a starved operator's clients](decisions/starved-operators.md)
- [Statements at one base height](decisions/statements.md)
- [A node's states on the state store](decisions/state-in-nodes.md)
- [A state larger than memory](decisions/state-on-disk.md)
- [The state on disk: sorted shards under the trie](decisions/state-shards.md)
- [The state trie](decisions/state-trie.md)
- [Answering status queries from memory](decisions/status-queries.md)
- [Small storage groups with their own keys](decisions/storage-groups.md)
- [The duration of CI](decisions/test-time.md)
- [Throughput of one machine](decisions/throughput.md)
- [Where the main job's time goes](decisions/time-budget.md)
- [The time budget of 639ee01 on 24 machines](decisions/time-budget-24-machines.md)
- [The time budget of 40 validators in three regions](decisions/time-budget-regions.md)
- [The time budget with the state on disk](decisions/time-budget-state-on-disk.md)
- [Permits and authorizations in the tokens](decisions/token-signatures.md)
- [Tracing, overrides and local EVMs](decisions/tracing.md)
- [The CPU cost of a transaction](decisions/transaction-cost.md)
- [What a sender is told: no refusal after admission, and `dropped`](decisions/transaction-outcomes.md)
- [The transaction pool and resubmission](decisions/transaction-pool.md)
- [Transport between nodes](decisions/transport.md)
- [The time budget of 24 machines](decisions/twenty-four-machines.md)
- [Payments and endpoint selection in the TypeScript package](decisions/typescript-payments.md)
- [What a validator's CPU and traffic follow](decisions/validator-cost.md)
- [One consensus engine for each validator epoch](decisions/validator-epochs.md)
- [Validators keep every operation until it is finalized](decisions/validator-pools.md)
- [Quotas in a validator](decisions/validator-quotas.md)
- [A rebuilt validator holds every block that is still needed](decisions/validator-rebuilds.md)
- [A validator with a lost or old disk never votes twice](decisions/validator-rejoin.md)
- [What each of forty validators sends](decisions/validator-traffic.md)
- [Syncing once for a group of votes](decisions/vote-syncs.md)
- [The CPU time of a wallet's payment](decisions/wallet-cpu.md)
- [Wallet lists](decisions/wallet-lists.md)
- [Why a pause of 3 s collapsed wallet mode](decisions/wallet-recovery.md)
- [Serving ordinary wallets](decisions/wallet-requests.md)
- [The workload runner](decisions/workload-runner.md)

## All bugs

- [AUDIT-START: a new continuous audit exited while no source responded](bugs/AUDIT-START-no-source-yet.md)
- [HALT-1: a backlog of commitments halts the log](bugs/HALT-1-commitment-backlog.md)
- [HALT-2: a validator could not join a halted log whose peers had pruned unequally](bugs/HALT-2-unequal-pruning.md)
- [HALT-3: a reorg stops a rollup's commitments](bugs/HALT-3-reorg-stops-commitments.md)
- [HALT-4: scheduled fees for a scheduled rollup panic every validator](bugs/HALT-4-scheduled-fees.md)
- [HALT-5: stopped rollups used up the upload quota of all rollups](bugs/HALT-5-upload-quota.md)
- [HALT-6: an idle rollup loaded snapshots of its own block without end](bugs/HALT-6-snapshot-loop.md)
- [HALT-7: one unreadable sector stopped every start](bugs/HALT-7-unreadable-sector.md)
- [HALT-8: a rebuild could not finish on a disk that was 65% full](bugs/HALT-8-rebuild-fills-disk.md)
- [HALT-9: a change that turns invalid blocks all later ones](bugs/HALT-9-invalidated-change.md)
- [HALT-10: an idle chain proved against a header outside the proof window](bugs/HALT-10-proof-age.md)
- [HALT-11: a header with many drain times does not fit a log entry](bugs/HALT-11-large-header.md)
- [HALT-12: the replay of a quiet rollup held every base header of its idle time](bugs/HALT-12-idle-replay-headers.md)
- [HALT-13: a rebuilt storage node waited for a pruned base height](bugs/HALT-13-pruned-repair-start.md)
- [HALT-14: a forced rejoin waited for a peer that is down for good](bugs/HALT-14-forced-rejoin-dead-peer.md)
- [HALT-15: a restarted verifier loaded its state at idle priority to the end](bugs/HALT-15-idle-priority.md)
- [HALT-16: a rebuilt validator that waited for a dead peer denied its log to the others](bugs/HALT-16-unfinished-rebuild.md)
- [HALT-17: a brief shortage of file descriptors halted a chain until a restart](bugs/HALT-17-refused-allocation-file.md)
- [HALT-18: new verifiers with a higher threshold never loaded the stored snapshots](bugs/HALT-18-raised-threshold.md)
- [HALT-19: validators with current data but no vote marks cannot resume (open)](bugs/HALT-19-restore-without-vote-marks.md)
- [HALT-20: a forced rejoin never resumed a pruned log if one survivor was stale](bugs/HALT-20-stale-survivor.md)
- [HALT-21: one lying operator stopped its rollup with items that declared no gas](bugs/HALT-21-declared-gas.md)
- [HALT-22: a restart for a rebuild used up `force-rejoin`](bugs/HALT-22-restart-consumes-rejoin.md)
- [KNOWN-1: ready with damage that a start does not read](bugs/KNOWN-1-ready-with-old-damage.md)
- [KNOWN-1: batches are pruned under snapshots that nobody has checked](bugs/KNOWN-1-unchecked-snapshots.md)
- [KNOWN-2: limits of the clients that the journal admitted](bugs/KNOWN-2-client-limits.md)
- [KNOWN-3: an acknowledged transaction died with its node](bugs/KNOWN-3-lost-transactions.md)
- [KNOWN-4: weak keys, look-alike symbols and gaps of governance](bugs/KNOWN-4-keys-and-symbols.md)
- [KNOWN-5: npm's `forge` launcher exits 0 on failure](bugs/KNOWN-5-forge-launcher.md)
- [KNOWN-5: fault tests that were narrowed, or stayed clear of a known fault](bugs/KNOWN-5-narrowed-checks.md)
- [KNOWN-6: the fixes of findings 20 to 23 had no test](bugs/KNOWN-6-findings-20-to-23.md)
- [KNOWN-6: validators' and the transport's fixes without a test](bugs/KNOWN-6-validators.md)
- [KNOWN-7: recovery once an overload ends](bugs/KNOWN-7-recovery-after-overload.md)
- [KNOWN-8: memory beyond the limit](bugs/KNOWN-8-memory.md)
- [KNOWN-9: disks](bugs/KNOWN-9-disks.md)
- [KNOWN-9: the store keeps every journal](bugs/KNOWN-9-store-journals.md)
- [KNOWN-10: cheap floods, and a corrupt destination's price](bugs/KNOWN-10-cheap-floods.md)
- [KNOWN-11: 17 addresses could take every RPC connection](bugs/KNOWN-11-rpc.md)
- [KNOWN-11: peer connections, held backfill requests and large proposals](bugs/KNOWN-11-validators.md)
- [KNOWN-12: unexplained stalls](bugs/KNOWN-12-unexplained-stalls.md)
- [KNOWN-13: a false commitment, and the old escrow](bugs/KNOWN-13-false-commitments.md)
- [KNOWN-14: three workloads miss their p99 on some seeds](bugs/KNOWN-14-missed-latencies.md)
- [KNOWN-15: locked funds and the fee of an expired message](bugs/KNOWN-15-locked-funds.md)
- [KNOWN-15: second votes, and a lying survivor](bugs/KNOWN-15-votes.md)
- [KNOWN-16: what the clients believed of one endpoint](bugs/KNOWN-16-clients.md)
- [KNOWN-16: the nodes' answers](bugs/KNOWN-16-rpc.md)
- [KNOWN-16: a verifier without a chain, and newer rules](bugs/KNOWN-16-validators.md)
- [KNOWN-17: with one URL, a replaced payment stayed unresolved](bugs/KNOWN-17-clients.md)
- [KNOWN-17: without retention, disks fill and the log halts](bugs/KNOWN-17-full-disks.md)
- [KNOWN-17: no payment fits at a price ratio of 800](bugs/KNOWN-17-price-ratio.md)
- [KNOWN-17: hangs of rollup nodes and relayers](bugs/KNOWN-17-rollup-nodes.md)
- [KNOWN-17: waits at a node](bugs/KNOWN-17-rpc.md)
- [KNOWN-18: credentials in an http URL went out in plaintext](bugs/KNOWN-18-clients.md)
- [KNOWN-18: a faulty validator's forced items, and their cost to a rollup](bugs/KNOWN-18-forced-items.md)
- [KNOWN-18: anyone can claim a relayer's index](bugs/KNOWN-18-relayer-index.md)
- [KNOWN-18: a faulty validator gets its successor skipped](bugs/KNOWN-18-skipped-successor.md)
- [KNOWN-19: a state outside the page cache falls behind](bugs/KNOWN-19-cold-state.md)
- [Near the highest rate, nodes fall behind after 30 s](bugs/LATE-OVERLOAD-shared-disk.md)
- [LOSS-1: rebuilt storage nodes lost a certified batch that was not ordered yet](bugs/LOSS-1-unordered-batches.md)
- [LOSS-2: validators pruned the inputs of an added rollup](bugs/LOSS-2-added-rollup-blocks.md)
- [LOSS-3: rebuilds lost the log's certificates](bugs/LOSS-3-missing-certificates.md)
- [LOSS-4: old proofs were lost after snapshots](bugs/LOSS-4-backfilled-proofs.md)
- [LOSS-4: the loss of most nodes of a rollup took its retained history](bugs/LOSS-4-replay-from-older-snapshots.md)
- [LOSS-5: one verifier's snapshot made rebuilt nodes lose a sent payment](bugs/LOSS-5-omitted-messages.md)
- [LOSS-6: the only full log was given up for one flipped bit](bugs/LOSS-6-only-full-log.md)
- [LOSS-7: a rebuilt storage node skipped old batches while its peers were down](bugs/LOSS-7-skipped-batches.md)
- [LOSS-8: a storage node restored from a file-by-file copy lacked batches](bugs/LOSS-8-restored-copy.md)
- [LOSS-9: one flipped bit on each validator halted the log](bugs/LOSS-9-log-repair.md)
- [LOSS-10: a validator restored with its vote mark voted twice](bugs/LOSS-10-restored-vote-mark.md)
- [LOSS-11: stolen verifier keys had a frozen rollup's uncommitted batch pruned](bugs/LOSS-11-uncommitted-batches.md)
- [LOSS-12: an activation repriced calls in flight](bugs/LOSS-12-repriced-calls.md)
- [LOSS-13: ERC-7786 tokens were burned and never minted](bugs/LOSS-13-burned-tokens.md)
- [LOSS-14: `genesis` dropped rows of `balances.csv`](bugs/LOSS-14-dropped-genesis-balances.md)
- [LOSS-15: the example shop stranded cashback](bugs/LOSS-15-stranded-cashback.md)
- [LOSS-16: a restart during a backfill left a permanent gap on a pruned network](bugs/LOSS-16-backfill-start.md)
- [LOSS-17: starting `8b6a3d3` on an upgraded directory discarded the log](bugs/LOSS-17-rollback-discards-log.md)
- [LOSS-18: after a restart, a validator was ready without the entries that a stopped peer held](bugs/LOSS-18-restart-forgets-sources.md)
- [LOSS-19: a damaged store made a validator without retention give up a log with a gap](bugs/LOSS-19-log-with-a-gap.md)
- [LOSS-20: `genesis` accepted rounded balances](bugs/LOSS-20-rounded-balances.md)
- [LOSS-21: a storage node trusted a stale list of pruning peers](bugs/LOSS-21-stale-pruning-list.md)
- [LOSS-22: validators that were all restored or emptied finalized a second history](bugs/LOSS-22-restored-validators-ignore-followers.md)
- [LOSS-23: a node without retention withheld the proofs that it had copied](bugs/LOSS-23-withheld-copied-proofs.md)
- [LOSS-24: an outage takes the earlier proofs of the only rollup node without retention](bugs/LOSS-24-outage-of-only-archive.md)
- [LOSS-25: a node without retention withholds the proofs of messages that were resolved late](bugs/LOSS-25-late-resolved-proofs.md)
- [LOSS-26: after the upgrade, a node does not copy the proofs that an earlier snapshot skipped](bugs/LOSS-26-no-copy-after-upgrade.md)
- [LOSS-27: restored validators did not hear followers that had restarted, or were late](bugs/LOSS-27-late-followers.md)
- [LOSS-28: a node without retention asked only one validator whether the network prunes](bugs/LOSS-28-one-validator-asked.md)
- [LOSS-29: outages of each rollup node in turn deleted proofs within the retention](bugs/LOSS-29-outages-in-turn.md)
- [LOSS-30: a node without retention skipped blocks although storage nodes prune](bugs/LOSS-30-storage-prunes.md)
- [LOSS-31: a block of over 64 MiB ended the copy of blocks](bugs/LOSS-31-large-block.md)
- [LOSS-32: a peer that was still copying ended a node's copy for good](bugs/LOSS-32-empty-page.md)
- [LOSS-33: a short pause of one verifier made a rebuilt node ready without blocks](bugs/LOSS-33-ready-before-copy.md)
- [LOSS-34: a gap of a few blocks keeps the stored blocks below it from being copied](bugs/LOSS-34-gap-hides-blocks.md)
- [LOSS-35: one unreachable batch made a node without retention skip blocks](bugs/LOSS-35-unreachable-batch.md)
- [LOSS-36: forced validators with old journals replaced a finalized block](bugs/LOSS-36-old-journals-count-as-current.md)
- [LOSS-37: no replay where only the rollup nodes have a retention](bugs/LOSS-37-older-snapshots-without-retention.md)
- [LOSS-38: a silent storage node ended the replay for good](bugs/LOSS-38-silent-member-ends-replay.md)
- [LOSS-39: a storage node with a longer retention, or none, keeps too few older snapshots](bugs/LOSS-39-snapshot-spacing.md)
- [LOSS-40: a replay ignores former verifiers' snapshots that only one storage node has](bugs/LOSS-40-former-verifiers-snapshots.md)
- [LOSS-41: one verifier's older snapshot could omit messages from a replay](bugs/LOSS-41-replay-omits-entries.md)
- [LOSS-42: copying the validators again discarded a certified batch](bugs/LOSS-42-upload-without-head.md)
- [LOSS-43: raising the retention deleted every usable older snapshot](bugs/LOSS-43-raised-retention.md)
- [PAY-1: equal payments through ethers vanished](bugs/PAY-1-equal-payments.md)
- [PAY-2: a restarted node gave an old pending nonce](bugs/PAY-2-pending-nonce.md)
- [PAY-3: equal transfers over `createTransport` vanished](bugs/PAY-3-sdk-filled-nonce.md)
- [PAY-4: a waiting `send` signed a cancelled payment again](bugs/PAY-4-cancelled-payment-signed-again.md)
- [PAY-5: `send` repeated during `resume` paid twice](bugs/PAY-5-retry-during-resume.md)
- [PAY-6: a cancellation made blocked payments execute](bugs/PAY-6-cancellation-releases-payments.md)
- [PAY-7: a payment that could not be recorded was sent](bugs/PAY-7-unrecorded-payment.md)
- [PAY-8: the SDK said that a browser wallet had sent nothing](bugs/PAY-8-wallet-error-hidden.md)
- [PAY-9: a retry after an hour paid again](bugs/PAY-9-late-retry.md)
- [PAY-10: an endpoint of another network got the transaction](bugs/PAY-10-other-network-paid.md)
- [PAY-11: a repeated token payment exited 1, and then executed](bugs/PAY-11-token-retry-without-ledger.md)
- [PAY-12: an executed forced payment gave `PaymentReplacedError`](bugs/PAY-12-forced-payment-reported-replaced.md)
- [PAY-13: an executed payment was reported as dropped](bugs/PAY-13-forced-repeat.md)
- [PAY-14: executed bytes got "nonce too low"](bugs/PAY-14-unknown-nonce-user.md)
- [PAY-15: a lagging node refused executed bytes for good](bugs/PAY-15-pooled-conflict.md)
- [PAY-16: a sent transaction was replaced](bugs/PAY-16-resubmitted-replacement.md)
- [PAY-17: an ambiguous symbol pays another asset or amount](bugs/PAY-17-ambiguous-symbols.md)
- [PAY-18: a repeat withdrew an admitted transaction](bugs/PAY-18-provisional-mark.md)
- [PAY-19: a waiting `sendMessage` signed a cancelled payment again](bugs/PAY-19-sdk-cancelled-payment-signed-again.md)
- [PAY-20: `createTransport` reported one endpoint's refusal](bugs/PAY-20-lone-refusal.md)
- [PAY-21: the SDK reused the nonce of a pooled transaction](bugs/PAY-21-nonce-reservation-expires.md)
- [PAY-22: consecutive forced payments of the SDK took one nonce](bugs/PAY-22-forced-payments-share-nonce.md)
- [PAY-23: the SDK sent another payload than the one given](bugs/PAY-23-sdk-payload-misencoded.md)
- [PAY-24: the SDK resolved `native` to a token](bugs/PAY-24-sdk-native-symbol.md)
- [PAY-25: a retry was refused as a repeat](bugs/PAY-25-repeat-read-as-low-nonce.md)
- [PAY-26: concurrent equal transfers all succeeded](bugs/PAY-26-concurrent-equal-transfers.md)
- [PAY-27: a cancelled payment was signed again after a lost race](bugs/PAY-27-signed-again-after-lost-race.md)
- [PAY-28: "nothing was sent" while the waiting `send` signed again](bugs/PAY-28-replaced-while-signer-waits.md)
- [PAY-29: a hash that rested on a preview did not outlive a rollback](bugs/PAY-29-speculative-hash-not-pooled.md)
- [PAY-30: equal synchronous payments all succeeded](bugs/PAY-30-equal-synchronous-payments.md)
- [PAY-31: a restart dropped or revived logged transactions](bugs/PAY-31-restored-transactions.md)
- [PAY-32: viem's `fallback` took a repeated send to the next node](bugs/PAY-32-fallback-hides-repeat.md)
- [PAY-33: a sender that repeated its sends lost them at a restart](bugs/PAY-33-repeat-reorders-restore.md)
- [PAY-34: after a timeout, equal synchronous payments all succeeded](bugs/PAY-34-timed-out-equal-payments.md)
- [PAY-35: a retry right after a timeout is refused as a repeated send](bugs/PAY-35-retry-after-timeout.md)
- [PAY-36: equal payments through the two sending methods both succeeded](bugs/PAY-36-mixed-sending-methods.md)
- [PAY-37: `createTransport` hid the nodes' "repeated send"](bugs/PAY-37-transport-hides-repeat.md)
- [PAY-38: one endpoint made `sendMessage` sign a cancelled payment again](bugs/PAY-38-cancellation-listed-as-payment.md)
- [PAY-39: a long halt made a restarted node drop its acknowledged payments](bugs/PAY-39-halt-expires-restored-pool.md)
- [PAY-40: after `status MESSAGE_ID`, an equal new payment paid nothing](bugs/PAY-40-status-by-id-keeps-record.md)
- [PAY-41: a transaction that was dropped during a restore's retry executed after the next restart](bugs/PAY-41-drop-during-restore.md)
- [PAY-42: a batch that was acknowledged as ordered was not stored](bugs/PAY-42-ordered-batch-not-stored.md)
- [PAY-43: one endpoint faked a repeated send, and a brief pause hid one](bugs/PAY-43-faked-repeat.md)
- [PAY-44: with a `nonceManager`, two processes' equal transfers shared a receipt](bugs/PAY-44-unsalted-chosen-nonce.md)
- [PAY-45: while the price moved, transfers had no salt](bugs/PAY-45-congestion-drops-salt.md)
- [PAY-46: one process's equal transfers shared a receipt if their sends were a second apart](bugs/PAY-46-slow-equal-transfers.md)
- [PAY-47: equal payments through ethers' `FallbackProvider` share a receipt (open)](bugs/PAY-47-ethers-fallback.md)
- [PAY-48: after `relay --message`, an equal new payment paid nothing](bugs/PAY-48-relay-keeps-record.md)
- [PAY-49: equal payments of cast vanished when finality took over a second](bugs/PAY-49-latest-nonce.md)
- [PAY-50: a payment that was replaced at a higher fee looked unpaid](bugs/PAY-50-repriced-payment.md)
- [PAY-51: an unchecked refusal of bytes that executed long ago (narrowed, open)](bugs/PAY-51-old-bytes-in-a-backlog.md)
- [SEC-1: anyone stalls the log with compressed attestations](bugs/SEC-1-compressed-attestations.md)
- [SEC-2: a subscription kept its parsed argument](bugs/SEC-2-retained-parameters.md)
- [SEC-3: an idle connection kept its largest answer](bugs/SEC-3-retained-answers.md)
- [SEC-4: two verifier keys halt the log](bugs/SEC-4-corrupt-rollup-halts-log.md)
- [SEC-5: one validator blocks all commitments](bugs/SEC-5-forwarded-attestations.md)
- [SEC-6: one verifier's false resume heights blocked rebuilds](bugs/SEC-6-false-resume-heights.md)
- [SEC-7: a corrupt counter hung the nodes of other chains](bugs/SEC-7-corrupt-counter.md)
- [SEC-8: an outdated draft restores a revoked key](bugs/SEC-8-stale-drafts.md)
- [SEC-9: a skipped delivery blocked its channel's forced route](bugs/SEC-9-predicted-consumed-counts.md)
- [SEC-10: an item of newer rules voided a forced batch](bugs/SEC-10-item-of-newer-rules.md)
- [SEC-11: the cap on releases skipped paid items](bugs/SEC-11-release-cap-skips-paid-items.md)
- [SEC-12: a forced flood starved a rollup](bugs/SEC-12-forced-gas-window.md)
- [SEC-13: one validator's invented updates filled a follower's memory](bugs/SEC-13-uncertified-updates.md)
- [SEC-14: one sequencer's previews exhausted the verifiers](bugs/SEC-14-displaced-preview-jobs.md)
- [SEC-15: one verifier's oversized snapshot exhausted an importer's memory](bugs/SEC-15-oversized-snapshots.md)
- [SEC-16: one slow peer held up a rebuild](bugs/SEC-16-slow-snapshot-peer.md)
- [SEC-17: one validator made the SDK refuse valid proofs](bugs/SEC-17-sdk-noncanonical-signature.md)
- [SEC-18: one endpoint ended the Node.js process](bugs/SEC-18-sdk-malformed-answers.md)
- [SEC-19: one endpoint's old proof blocked `--relay`](bugs/SEC-19-old-proof-blocks-relay.md)
- [SEC-20: `registry --update` made a private `network.json` readable](bugs/SEC-20-network-file-mode.md)
- [SEC-21: requests for a large receipt delayed all clients](bugs/SEC-21-large-receipts.md)
- [SEC-22: idle connections to the metrics port stopped the log](bugs/SEC-22-metrics-connections.md)
- [SEC-23: repeated BLOCKHASH delayed a destination](bugs/SEC-23-block-hash-reads.md)
- [SEC-24: a rival transaction made forced items free](bugs/SEC-24-unpaid-forced-items.md)
- [SEC-25: a leader stopped ordering, and was not voted out](bugs/SEC-25-decoy-slots.md)
- [SEC-26: a batcher stopped its rollup's transactions with false previews](bugs/SEC-26-false-previews.md)
- [SEC-27: an unsigned change occupies a validator's thread](bugs/SEC-27-unsigned-change.md)
- [SEC-28: attestations outlast a freeze](bugs/SEC-28-frozen-attestations.md)
- [SEC-29: `cors_origins` did not apply to WebSockets](bugs/SEC-29-websocket-origins.md)
- [SEC-30: an operator stopped a channel with genuine proofs](bugs/SEC-30-short-and-expired-proofs.md)
- [SEC-31: one storage node blocked snapshot loads with an invented key](bugs/SEC-31-invented-snapshot-keys.md)
- [SEC-32: unsigned certificates stalled all ordering](bugs/SEC-32-unsigned-certificates.md)
- [SEC-33: one endpoint could block a client's relaying](bugs/SEC-33-false-release-proof.md)
- [SEC-34: unsynced history could take 3 GB](bugs/SEC-34-unsynced-history.md)
- [SEC-35: requests without a key exhausted a node's memory](bugs/SEC-35-decoded-requests.md)
- [SEC-36: one peer's requests took a node's shared threads](bugs/SEC-36-shared-threads.md)
- [SEC-37: one validator made followers accept invented blocks](bugs/SEC-37-invented-blocks.md)
- [SEC-38: one peer's requests took all of a replica's fetches](bugs/SEC-38-replica-fetches.md)
- [SEC-39: one sequencer's large certificates filled every slot](bugs/SEC-39-large-certificates.md)
- [SEC-40: one validator stalled the log with valid blocks of unused attestations](bugs/SEC-40-oversized-proposals.md)
- [SEC-41: one validator starved its followers with compressed old updates](bugs/SEC-41-compressed-old-updates.md)
- [SEC-42: a freeze was refused while a verifier's key was being replaced](bugs/SEC-42-freeze-during-key-replacement.md)
- [SEC-43: an entry of newer rules voided a batcher's deliveries](bugs/SEC-43-newer-entry-voids-batch.md)
- [SEC-44: one validator made a replica serve blocks without their inputs for good](bugs/SEC-44-poisoned-replica-page.md)
- [SEC-45: short overlapping deliveries evicted a queue's longest one](bugs/SEC-45-overlapping-deliveries.md)
- [SEC-46: a delivery that was about to expire displaced a recent one](bugs/SEC-46-expiring-delivery.md)
- [SEC-47: empty items escaped the size limit of a call to a batcher](bugs/SEC-47-empty-items.md)
- [SEC-48: a rollup raised another's price with a fee that came back to it](bugs/SEC-48-reward-of-forwarded-fee.md)
- [SEC-49: a notice of new verifiers ran although nothing was committed](bugs/SEC-49-notice-without-commitments.md)
- [STUCK-1: the SDK could not read a registry with scheduled fees](bugs/STUCK-1-sdk-scheduled-fees.md)
- [STUCK-2: ethers' `waitForTransaction` hung on an idle chain](bugs/STUCK-2-held-receipts.md)
- [STUCK-3: viem's watcher never resumed after a restart](bugs/STUCK-3-unready-subscription.md)
- [STUCK-4: a subscription ended on an open connection](bugs/STUCK-4-ended-subscription.md)
- [STUCK-5: streams were silent after a rollup moved away and back](bugs/STUCK-5-moved-rollup.md)
- [STUCK-6: a message's subscription was silent on a node that lacks its blocks](bugs/STUCK-6-message-subscription.md)
- [STUCK-7: `--relay` never turned to the base layer with slow blocks](bugs/STUCK-7-relay-never-forces.md)
- [STUCK-8: the second of two stuck payments could not be forced or cancelled](bugs/STUCK-8-second-stuck-payment.md)
- [STUCK-9: a payment with upper-case hex could not be resumed](bugs/STUCK-9-uppercase-payload.md)
- [STUCK-10: the record of a pruned payment could not be cleared](bugs/STUCK-10-pruned-payment-record.md)
- [STUCK-11: a freeze blocked a ledger account](bugs/STUCK-11-frozen-target.md)
- [STUCK-12: an idle replica resent transactions without end](bugs/STUCK-12-refused-calls.md)
- [STUCK-13, second part: a restart released the key's lock](bugs/STUCK-13-restart-releases-lock.md)
- [STUCK-13: a validator whose data directory vanished refused every later start](bugs/STUCK-13-vanished-directory.md)
- [STUCK-14: `--amount max --priority-fee` failed](bugs/STUCK-14-max-with-priority-fee.md)
- [STUCK-15: a pong between fragments closed a WebSocket](bugs/STUCK-15-pong-between-fragments.md)
- [STUCK-16: forge script could not call the gateway or a token](bugs/STUCK-16-forge-script-stubs.md)
- [STUCK-17: a ready network carried nothing](bugs/STUCK-17-impossible-settings.md)
- [STUCK-18: two faults of `interlane change`](bugs/STUCK-18-change-command.md)
- [STUCK-18: a devnet with an idle operator, and amounts in `balances.csv`](bugs/STUCK-18-devnet-and-balances.md)
- [STUCK-19: the table of formats, and pages that contradict each other](bugs/STUCK-19-contradictions.md)
- [STUCK-20: `balance` failed above 1,024 assets](bugs/STUCK-20-balance-many-assets.md)
- [STUCK-21: a browser wallet's payment with appended data was never found](bugs/STUCK-21-wallet-data-suffix.md)
- [STUCK-22: a slow clock shortened the SDK's default deadline](bugs/STUCK-22-sdk-slow-clock.md)
- [STUCK-23: a replica with an upstream could not force a withdrawal's delivery](bugs/STUCK-23-replica-forced-withdrawal.md)
- [STUCK-24: a slow subscriber was disconnected](bugs/STUCK-24-slow-subscriber.md)
- [STUCK-25: large messages kept the SDK from seeing a cancellation](bugs/STUCK-25-sdk-large-wallet-page.md)
- [STUCK-26: `createTransport` gave up on a held receipt](bugs/STUCK-26-held-receipt-timeout.md)
- [STUCK-27: a cancellation tried the forced route only once](bugs/STUCK-27-forcing-tried-once.md)
- [STUCK-28: a chain name with a space did not select its chain](bugs/STUCK-28-chain-name-in-path.md)
- [STUCK-29: a held receipt hid a replacement from viem (partly fixed)](bugs/STUCK-29-hidden-replacement.md)
- [STUCK-30: restarts stopped the pruning of outboxes](bugs/STUCK-30-stored-samples.md)
- [STUCK-31: `host` and `replica` exited on a full disk](bugs/STUCK-31-start-on-full-disk.md)
- [STUCK-32: a relayer kept returning to a slow batcher](bugs/STUCK-32-slow-batcher.md)
- [STUCK-33: a queued forced payment ignored its timeout](bugs/STUCK-33-queued-forced-payment.md)
- [STUCK-34: a freeze stopped pruning](bugs/STUCK-34-freeze-stops-pruning.md)
- [STUCK-35: a storage node without retention waited for a dead peer](bugs/STUCK-35-archive-waits-for-peer.md)
- [STUCK-36: no storage rebuild after a frozen rollup's verifiers were replaced](bugs/STUCK-36-frozen-verifier-change.md)
- [STUCK-37: the first validator of a rolling upgrade from `8b6a3d3` stayed unready](bugs/STUCK-37-rolling-upgrade.md)
- [STUCK-38: a ledger transaction behind a held forcing call was never sent](bugs/STUCK-38-transaction-behind-held-call.md)
- [STUCK-39: the gateway took ordinary payloads for token transfers to address zero](bugs/STUCK-39-payload-taken-for-token-transfer.md)
- [STUCK-40: an outage ended a cancellation, and a wallet's prompt blocked all sends](bugs/STUCK-40-sdk-outages-and-prompts.md)
- [STUCK-41: ethers' `wait()` hung, and viem's took 4 s, if their address polled the block number](bugs/STUCK-41-ethers-wait-hangs.md)
- [STUCK-42: a stopped rollup blocked the ledger accounts that forced into it](bugs/STUCK-42-stopped-rollup-closes-window.md)
- [STUCK-43: a replay retried a pruned base header for ever](bugs/STUCK-43-pruned-header.md)
- [STUCK-44: with retention, a restart ended viem's watcher of rare events](bugs/STUCK-44-watcher-after-retention.md)
- [STUCK-45: with retention, a destination refused a subscription to a message in flight](bugs/STUCK-45-subscription-in-flight.md)
- [STUCK-46: a postponed set of verifiers was not reported](bugs/STUCK-46-unreported-notice.md)
- [STUCK-47: a simulation of the gateway kept reverting on an idle rollup](bugs/STUCK-47-gateway-simulation.md)
- [STUCK-48: the token emulation ignored `new_key_gas`](bugs/STUCK-48-emulated-key-gas.md)
- [STUCK-49: the starvation check voted out correct leaders](bugs/STUCK-49-light-flow-looks-starved.md)
- [STUCK-50: after an upgrade with one host down, complete storage nodes were never ready](bugs/STUCK-50-upgrade-with-stopped-host.md)
- [STUCK-51: a restart lost a log filter of an idle rollup](bugs/STUCK-51-filter-of-idle-rollup.md)
- [STUCK-52: abandoned filters displace the file of a polled one](bugs/STUCK-52-abandoned-filters.md)
- [STUCK-53: garbage collection disables the timeout of the SDK's held call](bugs/STUCK-53-collected-timeout.md)
- [STUCK-54: `cancelPayment` gave up if the payment executed during the wallet's prompt](bugs/STUCK-54-cancellation-after-prompt.md)
- [STUCK-55: a watcher over `createTransport` stopped at a large block](bugs/STUCK-55-transport-large-logs.md)
- [STUCK-56: a forge script's deadline from `block.timestamp` had passed on an idle rollup](bugs/STUCK-56-forge-deadline.md)
- [STUCK-57: a node exited on a full disk while its RPC server started](bugs/STUCK-57-rpc-start-on-full-disk.md)
- [STUCK-58: an unaffordable concurrent payment blocked its account](bugs/STUCK-58-unaffordable-concurrent-payment.md)
- [STUCK-59: `cancelPayment` made no progress behind 65 stuck payments](bugs/STUCK-59-cancellation-behind-many-payments.md)
- [STUCK-60: `forge script` found no CREATE2 deployer](bugs/STUCK-60-create2-deployer.md)
- [STUCK-61: the disk alert misses a counter's first errors](bugs/STUCK-61-first-disk-error.md)
- [STUCK-62: a planned restart during a poll ended an ethers listener](bugs/STUCK-62-restart-ends-listener.md)
- [STUCK-63: an unaffordable payment after a plain transfer blocked its account](bugs/STUCK-63-payment-after-plain-transfer.md)
- [STUCK-64: wallet actions ignored their abort signal while endpoints hung](bugs/STUCK-64-ignored-abort.md)
- [STUCK-65: `forceTransaction` forced nothing while the rollup's endpoints hung](bugs/STUCK-65-forcing-with-hung-endpoints.md)
- [STUCK-66: after any pruning, the SDK could not cancel a found or old payment](bugs/STUCK-66-cancellation-after-pruning.md)
- [STUCK-67: `sendMessage` ignores the account's `nonceManager` (open)](bugs/STUCK-67-ignored-nonce-manager.md)
- [STUCK-68: an unconfirmed synchronous send left a permanent nonce gap](bugs/STUCK-68-gap-after-synchronous-send.md)
- [STUCK-69: a file of batches that is restored alone is ignored](bugs/STUCK-69-restored-batch-file.md)
- [STUCK-70: a restart ended the empty blocks of a wait for confirmations (open for `newHeads`)](bugs/STUCK-70-confirmations-after-restart.md)
- [STUCK-71: another machine's `resume` reported a fresh, cancelled payment as pruned](bugs/STUCK-71-found-payment-reported-pruned.md)
- [STUCK-72: `host` exited on a full disk at the first start after an upgrade](bugs/STUCK-72-host-full-disk-after-upgrade.md)
- [STUCK-73: a payment signed before a raise of the fees timed out on every repeat, with advice to resume it](bugs/STUCK-73-underpriced-payment-advice.md)
- [STUCK-74: promptly committed batches postponed new verifiers](bugs/STUCK-74-notice-at-half-cap.md)
- [STUCK-75: a flood of forwarding calls made payments expire at the minimum price](bugs/STUCK-75-forwarding-flood.md)
- [STUCK-76: batched viem watchers with large backlogs get no logs (open)](bugs/STUCK-76-batched-watchers.md)
- [STUCK-77: `sendMessage` ignored its limits while a local account's signer worked](bugs/STUCK-77-abort-during-signing.md)
- [STUCK-78: a replica panicked at its start if its output was on a full disk](bugs/STUCK-78-replica-output-on-full-disk.md)
- [STUCK-79: a node could not rewrite its pid file on a full ext4 disk](bugs/STUCK-79-pid-file-on-full-disk.md)
- [STUCK-80: the Rust client signed a submitted nonce again during a stall (partly fixed)](bugs/STUCK-80-rust-client-reuses-nonce.md)
- [STUCK-81: the Rust client took slow correct endpoints for hung ones](bugs/STUCK-81-slow-endpoints-taken-for-hung.md)
- [STUCK-82: the wait for the clocks after a start lengthens the view timeouts](bugs/STUCK-82-clock-guard-raises-timeouts.md)
- [STUCK-83: `host` and `replica` exited on a full disk if a pid file, a link or a key was missing](bugs/STUCK-83-start-files-on-a-full-disk.md)
- [STUCK-84: the Rust client never submitted a transaction over a slow link](bugs/STUCK-84-slow-link-never-submits.md)
- [STUCK-85: `--relay` never delivered over a slow link](bugs/STUCK-85-slow-link-never-relays.md)
- [STUCK-86: the docs said that a replica with a retention recomputes skipped receipts](bugs/STUCK-86-replica-lacks-skipped-receipts.md)
- [STUCK-87: one validator's false earliest height stopped a storage node's repair](bugs/STUCK-87-false-earliest-height.md)
- [STUCK-88: a fast faulty endpoint kept a payment from the slow correct one](bugs/STUCK-88-fast-endpoint-cancels-slow-submission.md)
- [STUCK-89: a new `host` gave up while the old one was still stopping](bugs/STUCK-89-start-during-stop.md)
- [STUCK-90: a signature in a stall looked up each submitted transaction in turn](bugs/STUCK-90-sequential-nonce-lookups.md)
- [STUCK-91: `--relay` never delivered a backlog over a link with little bandwidth](bugs/STUCK-91-relay-of-a-backlog.md)
- [STUCK-92: under traffic, one hung endpoint of three delayed reads and payments by 5 or 10 s](bugs/STUCK-92-hung-endpoint-delays-under-traffic.md)
- [STUCK-93: after one endpoint's pause, a single liar made the SDK's reads fail](bugs/STUCK-93-sdk-ignores-recovered-endpoint.md)
- [STUCK-94: a ping deadlocked a busy WebSocket](bugs/STUCK-94-ping-deadlock.md)
- [STUCK-100: four faults of hosts and files](bugs/STUCK-100-hosts-and-files.md)
- [STUCK-110: no archive and no audit could start after `abandon-history`](bugs/STUCK-110-no-archive-after-an-abandoned-history.md)
- [STUCK-111: an estimate for a trivial recipient never ended](bugs/STUCK-111-endless-estimate.md)
- [WRONG-1: `status` said "no messages" of a sent message](bugs/WRONG-1-status-no-messages.md)
- [WRONG-2: `status` showed an executed payment as `pending`](bugs/WRONG-2-pruned-shown-pending.md)
- [WRONG-3: `status` said `sent` while the destination was down](bugs/WRONG-3-clients.md)
- [WRONG-3: a poll reported an executed payment as sent](bugs/WRONG-3-first-fetch.md)
- [WRONG-4: a backfill omitted a pruned block](bugs/WRONG-4-omitted-block.md)
- [WRONG-5: `status` of a reverted transaction said "no messages"](bugs/WRONG-5-status-hides-revert.md)
- [WRONG-6: unresolved messages were unknown by id after a snapshot](bugs/WRONG-6-outbox-index.md)
- [WRONG-7: the SDK believed the only endpoint that answered](bugs/WRONG-7-lone-answer.md)
- [WRONG-8: `balance --asset` and a wallet's `status` omitted a chain silently](bugs/WRONG-8-omitted-chain-not-named.md)
- [WRONG-9: the SDK believed one endpoint's revert data](bugs/WRONG-9-forged-revert-data.md)
- [WRONG-10: the SDK's default deadline after a jump of the network's time](bugs/WRONG-10-clients.md)
- [WRONG-10: clocks that are ahead at a start move block time](bugs/WRONG-10-clocks-ahead-at-start.md)
- [WRONG-11: a pending nonce stayed high after a rollback](bugs/WRONG-11-rollback-nonce.md)
- [WRONG-12: hashes stayed unknown after their block was restored](bugs/WRONG-12-search-cache.md)
- [WRONG-13: a gapped transaction expired early](bugs/WRONG-13-gap-timeout.md)
- [WRONG-14: no alert fires for a halt after a restart](bugs/WRONG-14-silent-finality-alert.md)
- [WRONG-15: the explorer silently cut undelivered payments](bugs/WRONG-15-explorer-undelivered-cut.md)
- [WRONG-16: the explorer said "can still execute" of decided payments](bugs/WRONG-16-explorer-can-still-execute.md)
- [WRONG-17: the explorer missed some outages](bugs/WRONG-17-explorer-outage-notices.md)
- [WRONG-18: one old message failed a wallet's page](bugs/WRONG-18-wallet-page.md)
- [WRONG-19: a log filter ignored a past `fromBlock`](bugs/WRONG-19-filter-from-block.md)
- [WRONG-20: the explorer offered a proof that did not show the refund](bugs/WRONG-20-explorer-return-proof.md)
- [WRONG-21: a delivered call's `gasUsed` subtracted its whole storage refund](bugs/WRONG-21-uncapped-refund.md)
- [WRONG-22: a refused send paid for its callback](bugs/WRONG-22-refused-send-pays-callback.md)
- [WRONG-23: the audit ended before a confirmed withdrawal](bugs/WRONG-23-stale-audit-height.md)
- [WRONG-24: an ethers listener ended after five idle minutes](bugs/WRONG-24-idle-filter-expiry.md)
- [WRONG-25: viem skipped a filter's large page](bugs/WRONG-25-filter-page-size.md)
- [WRONG-26: `status --wait` exited 1 at a timeout](bugs/WRONG-26-status-wait-exit-code.md)
- [WRONG-27: an ethers listener missed the last event before its rollup went idle](bugs/WRONG-27-last-event.md)
- [WRONG-28: clients reported missing history as absence](bugs/WRONG-28-missing-history-as-absence.md)
- [WRONG-29: an older viem's watcher repeated its logs after a restart of the node](bugs/WRONG-29-repeated-logs.md)
- [WRONG-30: an unready node closed a connection that had healthy subscriptions](bugs/WRONG-30-closed-subscriptions.md)
- [WRONG-31: a pending message was null while its block was finalized](bugs/WRONG-31-message-finalized-during-query.md)
- [WRONG-32: a forcing call was reported as dropped for a nonce gap that did not exist](bugs/WRONG-32-expired-forcing-call.md)
- [WRONG-33: a halt made the pool drop a forcing call](bugs/WRONG-33-halt-drops-forcing-call.md)
- [WRONG-34: `status WALLET` said "no messages" for a pruned payment](bugs/WRONG-34-wallet-without-messages.md)
- [WRONG-35: a filter past its `toBlock` made empty blocks without end](bugs/WRONG-35-ended-filter.md)
- [WRONG-36: a restart made a filter repeat the logs of `eth_getFilterLogs`](bugs/WRONG-36-filter-logs-repeated-after-restart.md)
- [WRONG-37: a filter whose next block was pruned made empty blocks without end](bugs/WRONG-37-pruned-filter.md)
- [WRONG-38: a rollup inherited the fees of a cancelled one](bugs/WRONG-38-inherited-fees.md)
- [WRONG-39: one faulty endpoint changed what `status` shows](bugs/WRONG-39-one-of-two-endpoints.md)
- [WRONG-40: the explorer claimed final outcomes before it had sampled the nodes](bugs/WRONG-40-unsampled-nodes.md)
- [WRONG-41: a restart during a poll skipped a filter's logs (partly fixed)](bugs/WRONG-41-unsent-filter-logs.md)
- [WRONG-42: resolved messages filled the index of ids](bugs/WRONG-42-full-id-index.md)
- [WRONG-43: the SDK took a cancellation for a plain transfer](bugs/WRONG-43-cancellation-taken-for-transfer.md)
- [WRONG-44: a restart made viem skip the rest of a divided block](bugs/WRONG-44-divided-block-skipped.md)
- [WRONG-45: after a failed write of a filter's file, a restart repeated its logs](bugs/WRONG-45-unwritten-filter-file.md)
- [WRONG-46: a concurrent poll brought an uninstalled filter back](bugs/WRONG-46-uninstalled-filter-returns.md)
- [WRONG-47: `createTransport` could not send a whole balance](bugs/WRONG-47-salt-exceeds-balance.md)
- [WRONG-48: in a stall, the refused transfer paid and the acknowledged one did not](bugs/WRONG-48-second-process-overtakes.md)
- [WRONG-49: one stalled poll made a filter repeat later logs](bugs/WRONG-49-stalled-poll-repeats-logs.md)
- [WRONG-50: a poll right after a refused page skipped ahead, and its page was then repeated](bugs/WRONG-50-poll-after-refusal.md)
- [WRONG-51: a destination's lying node made `interlane_waitForOutcome` stale](bugs/WRONG-51-replayed-outcomes.md)
- [WRONG-52: an address's newest messages had gaps among those of one block](bugs/WRONG-52-explorer-tied-timestamps.md)
- [WRONG-53: a filter lost a page that its WebSocket had not written](bugs/WRONG-53-websocket-page-skipped.md)
- [WRONG-54: a filter repeated a page that its WebSocket had delivered](bugs/WRONG-54-websocket-page-repeated.md)
- [WRONG-55: a poll that times out during a node's pause loses its logs (partly fixed)](bugs/WRONG-55-answer-to-closed-peer.md)
- [WRONG-56: an unsent answer of `eth_getFilterLogs` made a filter skip its old logs (partly fixed)](bugs/WRONG-56-unsent-filter-logs-skip.md)
- [WRONG-57: old blocks showed the CREATE2 deployer after the activation](bugs/WRONG-57-deployer-in-old-blocks.md)
- [WRONG-58: a final message was null while its block was being restored](bugs/WRONG-58-block-restored-during-lookup.md)
- [WRONG-59: `pending` had no code at the CREATE2 deployer that its calls ran](bugs/WRONG-59-deployer-at-pending.md)
- [WRONG-60: the workload runner reported violations that had not happened](bugs/WRONG-60-runner-false-violation.md)
- [WRONG-61: one endpoint could empty an address's list in the explorer](bugs/WRONG-61-explorer-list-displaced.md)
- [WRONG-62: one lying endpoint decided counters and fee quotes, because two different votes did not wait for a third](bugs/WRONG-62-two-votes-without-a-third.md)
- [WRONG-63: a planned restart of `host` killed its nodes, so log filters repeated logs](bugs/WRONG-63-host-kills-nodes-on-sigterm.md)
- [WRONG-64: the explorer's list for a recipient could omit a newer payment](bugs/WRONG-64-recipient-list-order.md)
- [WRONG-65: one endpoint's false refusal became the cause of a timeout](bugs/WRONG-65-refusal-explains-timeout.md)
- [WRONG-66: one endpoint could choose or hide the cause of a timeout](bugs/WRONG-66-false-cause-of-timeout.md)
- [WRONG-67: the explorer said that a delivered payment could only be refunded](bugs/WRONG-67-late-delivery-called-refund.md)
- [WRONG-68: a reverted or expired message looked like a paid one](bugs/WRONG-68-failed-message-looked-paid.md)
- [WRONG-69: a pending payment was denied from time to time](bugs/WRONG-69-pending-payment-denied.md)
- [WRONG-70: an undelivered payment left its sender's list when its block was pruned](bugs/WRONG-70-pruned-undelivered-payment.md)
- [WRONG-71: an address's list ended at 400 messages, and the command line's at 100](bugs/WRONG-71-wallet-list-ends.md)
- [WRONG-72: eight small faults of the explorer](bugs/WRONG-72-small-explorer-faults.md)
- [WRONG-80: a payout was called expired although the source had paid it](bugs/WRONG-80-expired-payout-that-was-paid.md)
- [WRONG-120: epoch 0 had two encodings](bugs/WRONG-120-epoch-zero-had-two-encodings.md)
- [An archive in a directory renamed an object before syncing it](bugs/archive-rename-before-sync.md)
- [A continuous audit filled its disk](bugs/audit-change-files.md)
- [Leads about forced items, fees and changes](bugs/leads-forced.md)
- [Leads and missing tests of the RPC server](bugs/leads-rpc.md)
- [Leads on storage and rollup nodes](bugs/leads-storage.md)
- [Leads on validators and hosts](bugs/leads-validators.md)
- [A failed lookup of old state could abort a node](bugs/old-state-code-hash.md)
- [A node died while it restarted itself](bugs/restart-sigpipe.md)
- [The runner called an endpoint unresponsive after 1.5 s, not 10 (fixed)](bugs/runner-endpoint-timeout.md)
- [What each client answers when history or a chain is missing](bugs/search-client-answers.md)
- [Search: the warnings, exceptions and safety options in the docs](bugs/search-documented-exceptions.md)
- [Search: what a node answers when it does not know](bugs/search-node-answers.md)
- [A search of every peer method, and of every number that a corrupt rollup can commit](bugs/search-peer-methods.md)
- [Search: what bounds each RPC method](bugs/search-rpc-limits.md)
- [What both clients decode or verify](bugs/search-shared-vectors.md)
- [`eth_simulateV1` differed from its specification in six details](bugs/simulated-block-defaults.md)
- [A faulty proposer could hand over to stopped members](bugs/stale-readiness-signal.md)
