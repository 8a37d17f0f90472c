# HALT-3: a reorg stops a rollup's commitments

**Found** by a model tester of execution at 8b6a3d3, with the case `execution/reorg-stops-commitments.mjs`. With 4 s blocks
and a busy source, a reorg or an equivocating leader stopped that rollup's commitments for good.

**Cause.** A signer over its quota lost its lowest report, on the assumption that commitments are cumulative. A report holds
only the releases since the commitment that its verifier last saw. After a reorg the higher reports start too late, and
after an equivocation they name another input. They filled the quota, so the only usable report was evicted on arrival.

**Fix.** The least recently posted report is evicted. A verifier's latest report is always usable by its own view, and it
repeats that one every 150 ms, which renews it. Reports that settlement refuses, and those of removed verifiers, are evicted
too, in place of marks that lasted until a finalization. Totals now count against the quota.

**Also looked at.** The slot pool drops slots by their anchor's age, and votes expire. See HALT-9 for changes.

**Test.** `reports_of_a_dropped_branch_do_not_evict_a_lower_usable_one`.

**Result.** Each test fails without the fix. The case passes, with the reorg and with the equivocation.

**Cost.** Under rules version 1 with 1,024 assets in use, a signer keeps 625 reports of a chain instead of 4,096.
