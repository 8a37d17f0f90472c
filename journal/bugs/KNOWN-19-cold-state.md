# KNOWN-19: a state outside the page cache falls behind

**Open.** This run has not passed at its full length:

```sh
interlane-bench run workloads/growing-state.toml --rate-scale 0.5 --report report.json \
    --set hardware.state_memory_mib=256 --set hardware.state_page_cache=false
```

Its first two minutes hold. Then [the nodes exhaust the reads of their one disk](../decisions/final-measurements.md#without-the-page-cache): each verifier needs 1.3 for a transaction, and the disk serves about 70,000 a second.

With the default settings, two full runs kept the rate but missed their p99, with [1,378](../decisions/time-budget-state-on-disk.md#ten-minutes-of-a-growing-state) and [1,126 ms](../decisions/final-measurements.md#a-growing-state). The cause of that is not established.

**Fixed:** a node that was behind held three times `rollup.state_memory_bytes`. It now [waits for its checkpoints](../decisions/state-in-nodes.md#waiting-at-the-memory-limit), which
`a_node_whose_checkpoints_are_late_pauses_execution_at_its_memory_budget` tests.
