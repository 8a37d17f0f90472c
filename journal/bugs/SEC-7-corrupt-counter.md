# SEC-7: a corrupt counter hung the nodes of other chains

Found by a model tester of 8b6a3d3 (Byzantine faults). A rollup committed a consumed count of 2^64 - 1.

**Cause.** The source's node woke the waiters of each nonce up to that count.

**Fix.** A step of over 4,096 wakes all waiters instead.

**Test.** `a_corrupt_counter_is_published_in_bounded_time`. The tester's case `byzantine/corrupt-counter-hangs-nodes.mjs` passed. The fix of SEC-5
then outdated it, because one mock posted both attestations. In its port each mock posts its own. That fails on 8b6a3d3, and passes.

**Cost.** None known.
