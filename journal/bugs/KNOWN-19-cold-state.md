# KNOWN-19: a state outside the page cache falls behind

**Open.** This run fails its checks `everything-resolves`, `served`, `p99` and `field:hardware.state_memory_mib` on a machine whose disk and cores are shared:

```sh
interlane-bench run workloads/growing-state.toml --rate-scale 0.5 --time-scale 0.25 --report report.json \
    --set hardware.state_memory_mib=256 --set hardware.state_page_cache=false
```

[The node's entry](../decisions/state-in-nodes.md#where-the-time-goes-without-the-page-cache) has the figures and the next steps.

With the default settings, [one full run](../decisions/time-budget-state-on-disk.md#ten-minutes-of-a-growing-state) kept the rate, but missed its p99 because of 50 slow seconds.

Those runs had exports that read the whole state. [Exports now read only the changes](../decisions/certified-snapshots.md).
