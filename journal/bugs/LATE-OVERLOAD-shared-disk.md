# Near the highest rate, nodes fall behind after 30 s

**Found** by the first runs of 60 s after the work on [a transaction's CPU cost](../decisions/transaction-cost.md#result), which has each run. Runs of 18 s had hidden it.

**Test.** `interlane-bench run workloads/lanvale.toml --rate-scale 2.7 --report report.json` fails its latency bound on 32 cores without AVX-512 IFMA. It depends on the machine's speed, so it is a benchmark and no part of CI.

**Cause.** Not found. The same load with the nodes' directories in memory had no slowdown, so the disk that all nodes share is the suspect.
`639ee01` overloads at these rates too, but had a lower p99 near 75,000 tx/s. The state on disk and the hour of old state came after it, and both add writes.
