# KNOWN-8: memory beyond the limit

Admitted in `falling-behind.md`, `state-on-disk.md`, `rush-margin.md` and `code-in-the-memory-budget.md`. **Still open**, apart from the last row.

| Item | Result |
|---|---|
| Code above the limit stays in memory after a restart | Reproduced, and open. See below |
| The default limits add up past the machine | Reproduced, and open. The limits of a devnet with two rollups add up to 2.25 times the machine. Only states of that size would use them. No process knows the others on its host, so a host with more than two rollup nodes needs the setting |
| A finality stall exceeds the limit until a restart | Reproduced, and open. A verifier with a limit of 16 MiB used 43 MiB, then 137 MiB after 420,000 new keys with its peers stopped, 169 MiB once they were final, and 17 MiB after a restart. Unfinalized versions must stay, and arenas cannot move nodes. `memory_returns_to_the_budget_after_a_stall_of_finality` is expected to fail |
| `rush.toml` adds 8 GiB in 10 s | Open, and not tried: that workload needs 32 idle cores, and the load average was above 150 |
| `release_excess_code` is quadratic | Fixed, without a measurement. Each release visited every account of the block. It now waits for 128 bytes of code for each account, so its total work is linear in the loaded code. `a_release_of_code_waits_for_bytes_in_proportion_to_the_accounts_that_it_visits` fails without that |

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
