# KNOWN-14: three workloads miss their p99 on some seeds

**Found** in the journal's own admissions (`baseline.md`, `rush-margin.md`), which a model tester of 8b6a3d3 collected.

`rush.toml`, `many-tokens.toml` and `more-tokens.toml` miss their required p99 on some seeds. That is a matter of speed: the
checks that fail are latencies. The workloads are unchanged, and the README lists the misses. CI has no timed tests for them.

The same id covers overloads. [Three loops](../decisions/refusals-with-idle-cores.md) let refusals outlast one. A node without an idle core can still refuse the retry
that its gapped transactions wait for: `a_node_without_an_idle_core_admits_the_retry_for_which_its_gapped_transactions_wait` is expected to fail.
