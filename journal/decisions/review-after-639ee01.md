# A model's review of the changes after 639ee01

A model that wrote none of this code read the changes to stored data, old state, fees, logging and CI, and then used them on real
processes. The machine had a load of 50 to 310 on 32 cores, so no duration here is a measurement.

## Findings

| Finding | How it showed | State |
|---|---|---|
| Pruning the log bounded only the sections that exist. A validator that joins a network of a year's age would walk 600,000 absent ones while consensus waits | Reading | Fixed. `pruning_and_opening_cost_the_same_after_a_longer_skip` |
| Any other file in `past-state/`, such as `.DS_Store`, counted as damage. An archive node then gave up every old state | A devnet: 46 of 48 recorded blocks became unavailable | Fixed. `an_unrelated_file_in_the_directory_is_not_damage` |
| In a ledger block before an added asset's issuance, `totalSupply` gave the issued amount, although every balance was zero. A call sees the current registry, which mattered little with 10 s of states | Reading, then a test | Fixed, without a change of any block. `a_block_before_the_issuance_of_an_asset_has_none_of_its_supply` |
| A generated configuration spells out the defaults, so one from `639ee01` keeps 10 s of states. `host` and `devnet` write it again, but `--configure-only` does not run by itself | An upgraded devnet. The first guess, that a restart loses states, was wrong | In the changelog |

These remain, and give no wrong answer:

- One damaged run sets all of `past-state/` aside, and no scan reads that directory. An archive node then needs an empty data directory to regain its old states.
- A node that loads a snapshot after a restart loses its hour of states, because the skipped blocks leave a gap.

## Stored data

The program of `639ee01` ran a devnet under load until its storage nodes had 1,445 segments and its validators 12 sections of the log, which is more than a start
reads of either. All nodes were killed. The new program was started and killed 21 times on each, after 10 to 900 ms.

| Step | Result |
|---|---|
| The start after those kills | Ready, with nothing set aside. All 134 recorded receipts were equal on four endpoints |
| Retention on the converted files | The first 507 segments were deleted |
| One validator's oldest files: a segment deleted, one flipped and one truncated; a section deleted, one flipped, and one without its index | Ready before the scan, as documented. The scan found and repaired them within 21 s |
| Wipes of two validators and a verifier, with the repaired validator as one source | All caught up. The audit passed, with 755 messages |

That network's log was never pruned, and neither were two earlier ones, which the load had starved. So a further one ran until `639ee01` had deleted 1,218 segments and one section. It was ready after the same 21 kills,
gave all 158 receipts, went on pruning both, and recovered from wipes of two validators, a verifier and an operator. The last comparison of receipts did not finish on the two wiped rollup nodes, probably because each unknown
hash waits a second. These runs used a file system in memory, so they cover kills and not power losses.

## Old state

A client recorded ten answers at `latest` for each block: balances, a nonce, code, storage, token calls, a simulated send, and a call that returns the block's number, time,
base fee and parent hash. It compared them at that block's number after each fault: a kill, a wipe, a deleted run, a flipped page or footer, another node's runs, an older `past-state/`
with a newer store, and the reverse. That ran once with replays and once with snapshots, with a retention of 60 s and with one archive node.
No answer differed. Every unavailable state gave error 4444, and a wiped archive node regained every state.

## Read without a finding

- The price of forwarding. A send's cost saturates and is never below its fee, so the forwarded sum stays within the call's gas at any fee of a corrupt source. The relayer's share is at
  most 50%, so the divisor is not zero. Without forwarding, the earned fee is the whole fee. Each new step is behind the feature.
- The log queue, and its flush before an exit, a restart and an abort.
- CI. A stage that fails, is killed or names no program fails the script, both in sequence and concurrently. The two nextest filters are complements, and doctests have a stage.

## Changed tests

Every test name that has disappeared since `639ee01` has a successor, up to the three redesigns. These are the changes that are more than a move or a rename:

| Test | Verdict |
|---|---|
| `undoing_blocks_gives_each_earlier_state` | A rewound state has no root, so it compares each changed key and counter instead |
| The scratch file's tests: `memory_budget.rs`, `blob_store.rs`, `code_memory.rs`, `scratch-file.test.ts` | Replaced by those of the state store, which were compared by subject only. The trie's property test no longer evicts; the store's model test does |
| `rebuild_from_incremental_snapshots` | It checks the memory instead of the scratch file's size, in both directions as before |
| `a_replay_that_needs_a_pruned_header_ends_in_a_snapshot` | It counts one import, which is stricter than the earliest block |
| The test of PAY-49 | It adds a retry that must succeed. The pause is the documented second after a success |
| `sustained-overload.toml` | The bounds of 0.85 and 2 times the capacity are now rates instead of backlogs, and `answered` is new. Its clients use `interlane_sendRawTransactions`; the limits for `eth_sendRawTransaction` are only in its comment, and lower |

## Rolling upgrade and promises

The wire version is unchanged, so the docs promise an upgrade of one host at a time, which no test exercised. `check-promises --rolling-upgrade-from` now does: it upgrades 15 nodes in turn
under load, wipes one node of each role twice while both programs run, and activates rules version 4. Each run below used the program of `0eabd6a`, and passed all 21 checks.

| Seed | Run | Settings | Transactions |
|---|---|---|---|
| 7101 | Rolling upgrade, validators first, then `kill-all` | Default | 7,652 |
| 7102 | The same with validators last | `snapshots.toml` | 7,881 |
| 7103 | Shard 1/6 | `state-on-disk.toml` | 12,606 |
| 7104 | Shard 3/6 | `retention.toml` | 9,906 |
| 7105 | Shard 5/6 | Default | 7,131 |

A first attempt at both upgrades was stopped after four nodes each, at a load of 250, where one step took up to 107 s. It has no verdict.
Not run: the other 27 scenarios, and retention, an overload or a large load while both programs run.
