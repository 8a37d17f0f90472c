# WRONG-24: an ethers listener ended after five idle minutes

**Found by** a model tester of the clients of `8b6a3d3`.

**Symptom.** After 320 s without a block, `contract.on` reported none of three deposits, and no error.

**Cause.** ethers polls a filter only after a new block, and never installs it again. An idle rollup makes no blocks, so the filter expired.

**Fix.** The five minutes count from the first block that nobody polls for. Abandoned filters of an idle chain make way once the limit is reached.

**Test.** `a_filter_expires_only_after_a_block_that_nobody_polls` failed with the old rule restored.

**Cost.** At the limit on filters, a listener of an idle chain can still lose its filter.
