# What the last cleanup deleted, merged and kept

A [design review](review-after-639ee01.md) had listed repeated mechanisms, import cycles and vague names. Three tests had become weaker. A model worked through these,
and read the code since 639ee01 against the specifications and libraries that it uses. No rule, wire message or stored byte changed.

## Three weakened tests

| Test | What restoring it showed |
|---|---|
| Altered snapshots | A sleep had given each snapshot a second source. Without it, a node whose only source lied tried no other offer, and replayed everything. On a pruned network the replay fails, and the next attempt ranks that source last, so the node did recover. Now each failed peer is replaced at once by another, and three tests cover the cases |
| The pause at the memory budget | It counted blocks. Measuring the states showed a second step: under a budget of 8.4 MB, the node paused at 8.8, and went on to 10.9 (26.0 without a budget). Its next input had left the live window, and the replay executed 17 blocks before its first check. It now checks first. The new test allows 1.25 times a budget of 4 MiB, and measures 1.16 |
| The signing window after a stall | **The old bound of 7,100 unfinished payments fails, with 16,439.** It described the first design. The window now follows the finalized rate, and the model's chain, which has no limit, finalizes 23,000 a second while it catches up. The successor bounds the whole run at three capacities: 7,100 at the arrival rate, 10,650 at 1.5 times that, and 16,500 without a limit. A second model accepted it, since no fixed bound can hold for a window that is proportional to that rate |

## Checksummed logs

| Log | Record | Decision |
|---|---|---|
| `SegmentLog` | 4 bytes of length, XXH3, payload | Shares `RecordFormat`: XXH3 without a seed equals that with the seed 0 |
| The consensus journal | The same, seeded with the previous checksum | Shares it |
| The state store's log | 8 bytes of length, seeded with the position | Shares it |
| The consensus archive's sections | The value and a CRC-32C, with the length in another file | Kept. Nothing but the idea is common |

Recovery stays separate. One log searches past a corrupt record, one overwrites its files in place, and one refuses any gap.

## Caches

`SignatureCache` inserts a signature when it arrives, and reads it about twice when its block does. A loop did that for 400,000 keys of 128 bytes, with room for 56,000.
The delay is the number of insertions before the reads. One run on a loaded machine, so the times (500 to 1,100 ns a signature) show no difference.

| Signatures checked a second time | Delay 500 | 2,000 | 8,000 |
|---|---|---|---|
| Two generations of hash sets | 0 | 0 | 0 |
| `quick_cache` with its defaults | 0 | **86%** | **84%** |
| **`quick_cache` with `hot_allocation(0.5)`** | 0 | 0 | 0 |

By default 97% of that cache is for entries that have been read, which here are the useless ones. The plain replacement would have passed every test, and nearly doubled the signature checks under load. The third row is in use, with a test.

`Generations` and `DuplicateFilter` stay, because they are not caches. Nothing can recompute a dropped transaction's cause, so the newest records must all remain.
The filter must forget a transaction after 700 ms, or its resubmission is dropped, and not before.

## The rollup driver

Its modules had cycles because four files had two jobs each. `node` assembled the chains and started the tasks that use them, `context` took helpers from two tasks,
`chain` held both the tracker that every service reads and the driver that calls them, and the servers sat beside the services. The layers are now `context`, `tracker`, the services,
`chain`, `node`, and then `server` and `tasks`. `ChainProgress` has a file each for its blocks, base feed, unchecked commitments, readiness and checkpoints.

## Names

A list of the 2,770 words in the source's identifiers found more than reading did. Most were forms of `answer`, which is now `response`; others were `machine` for the EVM, `rival`, `rest` for a cooldown, and `finding`.
`ClientError::NonceTaken` keeps its field `rival`, which is public. Test names and comments still say "answer". Apart from tests' setup, the longest repeated text is 20 lines of two SIMD kernels, which stay.

## Settings

A search found a reader for each setting of a node file. Two have no effect, `rollup.snapshot_interval_ms` and `sequencer.upload_before_finality`, and stay only so that released files load. The others are limits, intervals or addresses, apart from these switches.

| Off by default | Gains | Why it is off |
|---|---|---|
| `rollup.keep_all_states` | Calls and traces at every retained block | The disk space grows with the history |
| `archive.skips_genesis` | A new archive starts although a storage node is lost | It gives up the earlier history |
| `StateStoreConfig::bypass_page_cache` | A benchmark measures the disk | Spare memory saves reads |
| The client's `trusts_nodes` | No proofs | A node can lie |

No mechanism was found that gains nothing; only four unused functions went. The warnings in the code report a fault from outside, or a step that is retried. One sentence of the docs admitted a wrong result
that was no known issue: the `blockhash` of a simulated block.

## Reading against the sources

| Subject | Read | Found |
|---|---|---|
| EIP-7702 | revm's `apply_auth_list`, and a draft of the EIP, since the final text was not at hand | Nothing, apart from the [deliberate refusal](delegations.md) of a sponsored authorization for all chains |
| EIP-2612, EIP-3009 | Both texts | Nothing. The deadline is inclusive in one and exclusive in the other, as specified |
| `eth_simulateV1` | Its notes in `execution-apis`, and go-ethereum | [Six mismatches](../bugs/simulated-block-defaults.md) |
| revm-inspectors | `DebugInspector`, `AccessListInspector`, and revm's `Inspector` | Nothing. Our wrapper forwards neither `log_full` nor `frame_start`, which no built-in tracer needs |
| The state store's syncs | Its log and files, and the runtime's file system | Nothing. It uses no direct I/O. After a failed sync it truncates and rewrites, and does not trust a second sync |
| `object_store` | `LocalFileSystem`, and the options of the S3 builder | [A rename before the sync](../bugs/archive-rename-before-sync.md) |
