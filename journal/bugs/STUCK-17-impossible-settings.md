# STUCK-17: a ready network carried nothing

**Found by** a model tester of `8b6a3d3`, once, with `rollup.pool_capacity_bytes = 0`.

**Search.** We started a devnet of `8b6a3d3` with each of 21 numeric settings at 0, and sent one payment. 16 carried it, and `base.timeout_margin_ms` was
already refused. Four were ready and failed: `rollup.pool_capacity_bytes`, `rpc.max_request_bytes`, `rpc.max_response_bytes` and `rpc.max_queued_queries`.

**Cause and fix.** Nothing checked them. `Settings::check_limits` now names each with its minimum.

**Test.** `documented_node_configuration_parses_and_wrong_ones_are_refused` has a row for each. It was seen to fail without the check.

**Cost.** A configuration below a minimum no longer starts.
