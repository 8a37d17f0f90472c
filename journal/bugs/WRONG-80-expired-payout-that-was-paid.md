# WRONG-80: a payout was called expired although the source had paid it

**Found by** a model's review of the payouts.

**Symptom.** While a rollup commits nothing, a run of `interlane pay` or `sendPayouts` is ordered and times out. A rerun after the rows' expiry
reported them as `expired`, and they were paid once the rollup committed again. A payer who believed it would pay them again under new references.

**Cause.** Both clients compared the expiry with their own clock, and looked for the reference only in finalized state.

**Fix.** A row is `expired` only if one finalized block both lacks its reference and is not older than its expiry. An idle chain has no such block,
so a client with a late row sends an empty list of payouts. If that does not become final, the run is unfinished, as after any timeout.

**Elsewhere.** The search for earlier payments asked for logs from block 1, which is an error on a chain without a block.

**Tests.** `a row is not called expired while a block that is not final has paid it`, and `an expired list is reported as such on a chain without a block`.

**Cost.** One fee of about 24,000 gas, on a chain that has had no block since the expiry.
