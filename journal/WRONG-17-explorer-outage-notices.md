# WRONG-17: the explorer misses some outages (open)

A model tester of 8b6a3d3 found these in a browser. No fix was attempted, for lack of time. The causes come from reading.

| Symptom | Cause |
|---|---|
| With all sequencers dead and a payment stuck, there is no notice | A stall needs executed blocks that are not final, and `interlane_getNodeStatus` does not report a pool that waits |
| A stuck refund has no age | `fill_oldest_timestamps` looks only at undelivered messages |
| A 27 s wait is shown as 6.3 s | A chain's stall is dated from its first sample, and sampling starts when a page opens |
| With a destination's nodes paused, an address with `limit=50` searches for the whole outage | The page aborts a search after 30 s and starts it again |

The first is shown by "a payment that no sequencer orders causes a notice" in `sdk/typescript/test/explorer.test.ts`, which is marked
as expected to fail.
