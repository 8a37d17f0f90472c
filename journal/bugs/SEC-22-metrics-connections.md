# SEC-22: idle connections to the metrics port stopped the log

**Found by** a model tester of `8b6a3d3` under stress, with the case `stress/metrics-connections-exhaust-descriptors.mjs`.

**Symptom.** Two validators ran out of file descriptors.

**Cause.** `axum::serve` has no limit on connections.

**Fix.** The server keeps 64, and closes the oldest for a new one. Refusing the new one would let idle connections hide `/ready`.

**Test.** `idle_connections_are_limited_and_exclude_no_scraper` failed with the limit disabled.

**Cost.** During such a flood, a scraper must reconnect.
