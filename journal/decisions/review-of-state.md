# A model's review of the state on disk

A model that had not written the state store read it, with its use in nodes, and then tried to break it on real processes of a loaded machine.
It found no loss and no wrong answer.

## What was tried

On a devnet, one wallet kept deploying contracts with unique code and 200 slots each. During and after each fault, the review read nonces, code and storage from the
affected node, at the latest block and at old ones, and compared them with the expected values. Runs without retention ended with an audit.

| Fault | Result |
|---|---|
| `state/` deleted, on one node, on a validator, and on all four nodes of a rollup at once; with and without retention | Recovered |
| An old `state/` beside a new history, the reverse, and another node's `state/` | Recovered. The reverse is reported as damage |
| `store/` deleted while `state/` stays, which would leave accounts without their code | Reported as damage, and rebuilt |
| A flipped bit in a shard or in the log, half of the log cut with `log-end` deleted, no manifest | Only `state/` was set aside |
| 14 kills within 2.3 s of each start, with `state/` deleted before three of them | Recovered |
| An upgrade from `639ee01` under load, with one verifier killed eight times in its first 310 ms | Migrated, audit clean |
| A full disk: while running, at a start, without `state/`, and only for `store/` | Unready, then resumed, except for finding 5 |
| 1,200 simulated deployments of 24 KiB | No growth of the disk or the memory |
| `growing-state.toml` at 9,000 tx/s for 90 s, with 1.5 million wallets and 32 MiB for states | Every operation served, audit clean. Restarts took 2.1 and 3.5 s. The p99 was 1,627 ms, beside 15 cores of other work |

The removed tests of the scratch file and of the memory budget have successors that assert the same properties.

## Findings

| | Finding | Evidence |
|---|---|---|
| 1 | The store's smaller cache makes its library warn at each table that it opens | 51 warnings in two minutes of deployments |
| 2 | A pass of the state's scan follows file ids that the sweep keeps raising, so it cannot end while the sweep writes more than 16 MB/s | From reading. At 30% of the load a verifier wrote 13 MB/s, and its pass ended |
| 3 | A verifier without its allocation file is ready, but never uploads a snapshot | Only warnings. `639ee01` halted the chain |
| 4 | Under steady load, the changes between two checkpoints exceed a small budget severalfold, which the table of the budget did not list | 109 MiB against 32, for a minute |
| 5 | A node that restarted itself after a full disk vanished without a log line, once in 15 restarts | Probably `SIGPIPE`: the restart shuts the sockets down, and the standard library restores that signal's default action before `exec`. It is older than the state store |
| 6 | Each shard holds a file descriptor, which the docs did not state | From reading |

## What was fixed

| Finding | Change |
|---|---|
| 1 | That module's warnings are filtered. The store's filters are partitioned, so this one does not apply |
| 2 | A pass descends from the newest file, so the sweep cannot prolong it |
| 3 | A restart checks the file's hash beside the catch-up, and halts the chain as before |
| 6 | At most 256 shard files are open |
| 4 | The budget names those paths, and a small budget starts checkpoints earlier |
