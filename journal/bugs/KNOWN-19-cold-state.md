# KNOWN-19: a state outside the page cache falls behind

**Open.** This run has not passed at its full length:

```sh
interlane-bench run workloads/growing-state.toml --rate-scale 0.5 --report report.json \
    --set hardware.state_memory_mib=256 --set hardware.state_page_cache=false
```

A fifth of it passed on an idle machine, unaudited. The whole failed beside another workload on the same disk, and a quarter [failed beside a test run](../decisions/state-in-nodes.md#where-the-time-goes-without-the-page-cache).

With the default settings, [one full run](../decisions/time-budget-state-on-disk.md#ten-minutes-of-a-growing-state) kept the rate, but missed its p99 because of 50 slow seconds. Another failed beside the run above.
[The node's entry](../decisions/state-in-nodes.md#the-growing-state-again) has the figures.

**Fixed:** a node that was behind held three times `rollup.state_memory_bytes`. It now [waits for its checkpoints](../decisions/state-in-nodes.md#waiting-at-the-memory-limit), which
`a_node_whose_checkpoints_are_late_pauses_execution_at_its_memory_budget` tests.
