# STUCK-49: the starvation check voted out correct leaders

Found by a model tester of the fix of SEC-25.

**How it showed.** With 100 ms of delay on every link, and a heavy and a light flow into one rollup, each leader was voted out after about 11 s.

**Cause.** A flow counted as waiting if any of its batches was unordered. A light, steady one always has a batch in transit, and asks for less
than its share, so its deficit grew without bound.

**Fix.** A flow counts only while its oldest batch has waited for finality and four censorship timeouts. A leader that stays below that orders
everything within that time.

**Test.** `a_light_flow_that_is_always_in_transit_ends_no_epoch`. The tester's script passes.

**Cost.** A leader that really starves a batcher is voted out about 1.4 s later.
