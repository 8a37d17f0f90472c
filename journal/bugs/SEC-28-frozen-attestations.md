# SEC-28: attestations outlast a freeze

**Found** by the model that fixed HALT-3, in a search for pooled items that turn invalid. It was shown on simulated validators.

**Cause.** The pool kept and admitted a frozen rollup's attestations. If its verifiers were repaired and kept their keys, a
false commitment from before the repair was included in the first block after the resumption.

**Fix.** A frozen rollup's reports are not admitted, and a validator drops those that it has in its next proposal. Correct
verifiers repeat theirs after the resumption.

**Test.** `what_was_attested_before_or_during_a_freeze_is_not_committed_on_resumption`.

**Result.** Each test fails without the fix.

**Cost.** The first commitment after a resumption waits up to 150 ms for a repeat. A faulty validator can still keep such
signatures and propose them, so keys that have signed a false result must be replaced.
