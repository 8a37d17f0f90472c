# KNOWN-8: memory beyond the limit

Admitted in `falling-behind.md`, `state-on-disk.md`, `rush-margin.md` and `code-in-the-memory-budget.md`. **Closed** by [the state store](../decisions/state-in-nodes.md#memory), whose entry has the causes and
the measurements. `stored-state.test.ts` has the tests. The rest of this file describes `639ee01`, and the attempts that failed there.

| Item | Result |
|---|---|
| Code above the limit stays in memory after a restart | Open, after [an attempt](#code-after-a-restart) |
| The default limits add up past the machine | [Fixed](#default-limits) for `host` and `devnet` |
| A finality stall exceeds the limit until a restart | Open, after [an attempt](#memory-after-a-stall). A verifier with a limit of 16 MiB used 43 MiB, then 137 MiB after 420,000 new keys with its peers stopped, 169 MiB once they were final, and 17 MiB after a restart |
| `rush.toml` adds 8 GiB in 10 s | Open, and no fix was tried. In one run of `184a2ef` it overloaded a machine that lacked 9.4 of its 32 cores. The nodes peaked at 26.8 GiB, against 14.0 under `lanvale.toml`, and no state was near its limit (`time-budget.md`) |
| `release_excess_code` is quadratic | Fixed, without a measurement. Each release visited every account of the block. It now waits for 128 bytes of code for each account, so its total work is linear in the loaded code. `a_release_of_code_waits_for_bytes_in_proportion_to_the_accounts_that_it_visits` fails without that |

## Code after a restart

An operator of a devnet with a 16 MiB limit, on four cores, was killed and restarted after deployments of incompressible code. It had started at 5 MiB of
anonymous memory. One run:

| Code, MiB | At readiness | 35 s later |
|---|---|---|
| 48 | 65 | 49 |
| 96 | 84 | 68 |
| 192 | 107 | 63 |

So what stays does not follow the amount of code. It is about the size of the store's 32 MiB memtable, which the journal's replay fills, and its block cache. The cache takes 4 MiB for
each core, and cannot be smaller because of fjall's shards. Both are outside `rollup.state_memory_bytes`. We did not profile it. The test
`a restarted node stays near its memory limit with three times as much code` is still expected to fail.

Counting those two against the limit was considered, and not built. They are at least 48 MiB, and 160 MiB on 32 cores, so a limit of 16 MiB would still be exceeded, with nothing left for
the state. fjall also keeps the memtable size with which a keyspace was created, so a smaller one would not reach existing nodes.

**The attempt** flushed every memtable when the store opens, and cut the cache to 2 MiB. Each variant restarted from the same copy of an operator's directory
with 48 MiB of code, on four cores. One run each, in MiB of anonymous memory. The test allows 37 at readiness, and a node with one contract takes 6.

| Variant | At readiness | 30 s later |
|---|---|---|
| Unchanged | 72 | 52 |
| Flush | 66 | 55 |
| Small cache | 54 | 34 |
| Both | 58 | 35 |
| Both, and jemalloc returns freed memory at once | 35 | 34 |

The cache and the allocator's delay account for about 19 MiB each. The flush gained nothing, so either the memtable is not the remaining 28 MiB, or fjall keeps it after a flush.
We did not find out which. Only the last variant would pass, narrowly. But shards of so small a cache cannot hold a filter block, and the delay lets each checkpoint reuse the memory of the last. Nothing was kept.

## Default limits

Each node took a quarter of the machine, so the nine validators, operators and verifiers of a devnet with two rollups added up to 2.25 times its memory.
`host` and `devnet` now write an equal part of three quarters into each configuration if they start more than three such nodes, unless the setting is given.
On a machine of 126 GiB, that devnet's sum fell from 283 to 94 GiB, and that of a host with five nodes from 157 to 94. Both tests of `operations/memory_limits.rs` fail without the change.

The parts are equal, so a busy verifier beside small nodes evicts earlier than before. For that reason the benchmark's networks keep the old default. So does `--configure-only`, whose nodes may get
control groups of their own. Separate commands on one machine still do not know of each other.

## Memory after a stall

Unfinalized versions must stay, so only the memory after the stall can be returned. The commit "Release an arena's chunks beyond the budget after a stall" does that, in 150 lines.
When an arena's chunks beyond the budget are mostly free, it stops allocating from the highest ones. Each update copies some nodes out of them, and an empty one is returned with `MADV_DONTNEED`.

A verifier with a limit of 16 MiB held 120,000 keys, and got more while its two peers were paused. One run each, on a heavily loaded machine. Values are
`interlane_state_memory_bytes` and, in parentheses, anonymous memory, in MiB:

| New keys | Program | Stalled | Final, and idle for 25 s | After 300 transfers | After 60,000 more keys |
|---|---|---|---|---|---|
| 150,000 | Unchanged | 225 (302) | 225 (320) | 225 (307) | 225 (318) |
| 150,000 | Attempt | 204 (278) | 104 (192) | 40 (122) | 40 (135) |
| 420,000 | Unchanged | 337 (435) | 342 (447) | 342 (432) | 342 (443) |
| 420,000 | Attempt | 330 (427) | 71 (220) | 16 (149) | 22 (167) |

With it, the trie's tests pass, including the one that is expected to fail and a new one with forks and held versions, and the audit of each run completes.
**It works in part, and the next commit reverts it.** The peak, which decides whether a machine runs out of memory, is unchanged. An idle chain keeps much of the excess, and one run stayed at 2.5 times the limit.
Against that gain, a wrong count of free lines would zero live nodes and so give wrong balances. It has had no simulation, no independent test, and no measurement on a node that is always above its limit.
`memory_returns_to_the_budget_after_a_stall_of_finality` is still expected to fail.
