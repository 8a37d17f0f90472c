# Near the highest rate, nodes fall behind after 30 s

**Open. Found** by the first runs of 60 s after the work on [a transaction's CPU cost](../decisions/transaction-cost.md#result), which has each run. Runs of 18 s had hidden it.

**Test.** `interlane-bench run workloads/lanvale.toml --rate-scale 2.7 --report report.json` fails its latency bound on 32 cores without AVX-512 IFMA. It depends on the machine's speed, so it is a benchmark and no part of CI.

**Cause.** After 11 to 14 GB of writes, that machine's virtual disk stalls every sync for 100 to 400 ms, over several seconds. All nodes share it, and near their highest rate they cannot make up for that.

**Done.** The nodes write 20% less, and steadily. The next run had a p99 of 1,112 ms instead of 3,262. But a later one overloaded without any stall, for an unknown reason.
[disk-writes.md](../decisions/disk-writes.md) has the counts, the runs and the wrong guesses.
