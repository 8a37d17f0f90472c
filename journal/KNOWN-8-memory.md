# KNOWN-8: memory beyond the limit

Admitted in `falling-behind.md`, `state-on-disk.md`, `rush-margin.md` and `code-in-the-memory-budget.md`. **Still open**, apart from the last row.

| Item | Result |
|---|---|
| Code above the limit stays in memory after a restart | Reproduced, and open. See below |
| The default limits add up past the machine | Open, and not tried. Each node takes a quarter, and no process knows the others on its host |
| A finality stall exceeds the limit until a restart | Open, and not tried. Unfinalized versions must stay, and arenas cannot move nodes |
| `rush.toml` adds 8 GiB in 10 s | Open, and not tried: the machine was too loaded for that workload |
| `release_excess_code` is quadratic | Changed, from reading, without a measurement or a new test. Each release visited every account of the block. It now waits for 128 bytes of code for each account, so its total work is linear in the loaded code |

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
