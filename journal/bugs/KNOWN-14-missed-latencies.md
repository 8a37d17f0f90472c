# KNOWN-14: three workloads miss their p99 on some seeds

**Found** in the journal's own admissions (`baseline.md`, `rush-margin.md`), which a model tester of 8b6a3d3 collected.

`rush.toml`, `many-tokens.toml` and `more-tokens.toml` miss their required p99 on some seeds. That is a matter of speed: the
checks that fail are latencies. The workloads are unchanged, and the README lists the misses. No test is marked as expected to fail,
because CI has no timed tests.
