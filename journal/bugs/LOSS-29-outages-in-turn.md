# LOSS-29: outages of each rollup node in turn deleted proofs within the retention

Found by a model tester of the fixes (scale), before the fix of LOSS-24.

**How it showed.** On a network that had pruned its first messages, the operator was down while each verifier in turn was down for 15 s. No disk was lost, and no node
could then prove the older payments within the retention.

**Cause.** That of [LOSS-24](LOSS-24-outage-of-only-archive.md): an import deleted a queue's entries unless they started at index 0. The next node did that before the previous one had copied them back.

**Fix.** That of LOSS-24. An import deletes nothing, and the copy of the gap joins the kept range.

**Test.** `an_import_keeps_a_pruned_queue_until_its_retention_ends`. The tester's script passes.

**Cost.** None beyond that of LOSS-24.
