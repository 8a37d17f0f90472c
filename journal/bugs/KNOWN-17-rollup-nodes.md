# KNOWN-17: hangs of rollup nodes and relayers

Admitted in `scaling-out.md`, `catch-up-state-machine.md` and `state-on-disk.md`.

| Item | Result |
|---|---|
| Resubmission without backoff once stopped the log | Not reproduced. A call's timeout now doubles up to 16 times its value, and a send window limits each resubmission. On a devnet, all sequencers were paused with 1,000 transactions of 1.1 kB in one pool. The node changed its batcher 4 to 6 times in each 10 s, the log kept 200 blocks in each, and all were final 5.5 s after the pause. The original 100 machines were not available |
| A restart repeats all uncommitted work | Only speed. With 1,500 uncommitted transactions that each burn 16 million gas, all verifiers were killed every 5 s. After each run 439, 1,040 and 1,500 were final, because a verifier attests to each block as it ends. A load that never ended on a busy host was HALT-15 |
| The first chains to load starve the others of state memory | No hang. With a limit of 16 MiB, one rollup wrote 280,000 keys in 29 s, and all its nodes restarted. The second then wrote as many in 26 s, and exceeded the limit instead (KNOWN-8). `state-on-disk.toml` runs the check of the promises with a limit of 0 |
| Relayers saturate at 400 rollups | Only speed. That is ten times the brief's network, and in that run every operation still completed, with a p99 of 4.2 s. On a devnet with 400 rollups and one relayer, 10,000 payments on as many channels were sent in 19 s, and all had arrived 3 s later |
