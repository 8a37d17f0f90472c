# HALT-5: stopped rollups used up the upload quota of all rollups

Found by a model tester of 8b6a3d3 (stress and ordering).

## How it showed

Some rollups' verifiers were down for minutes while users sent. Transfers on a healthy rollup took 20 to 40 s.

## Cause

A batcher could always have one batch waiting for a full cap. Each expired unordered and was uploaded again, against one
debt for all chains.

## Fix

A batcher cuts neither transactions nor deliveries for a chain whose cap is full, once its batches have waited half a
certificate lifetime without a commitment. A storage node keeps the debt by chain. The first 4 MiB of each chain do not
count against the 128 MiB, so the batches that wait when many rollups stop do not add up, and an upload is refused only if
it has a batch of a chain above that allowance.

## Elsewhere

Frozen chains and finality stalls already stopped the cutting. The quota is kept in memory, so the upgrade clears an exhausted one.

## Tests

`batchers_stop_uploading_for_a_rollup_that_has_stopped_at_its_cap` counts 300 upload requests in 30 s without the fix, and
none with it. `a_sequencer_stores_a_bounded_amount_that_is_never_ordered` now also checks another chain's allowance. Both of
the testers' cases `stopped-rollups-exhaust-upload-quota.mjs` pass.

## Cost

A lying sequencer can store up to 8 MiB more for each rollup. On a chain that commits less often than once in a
certificate lifetime, one that keeps the cap full can take more than its share.
