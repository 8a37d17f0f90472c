# HALT-11: a header with many drain times does not fit a log entry

**Found** by a model tester's reading of 8b6a3d3, and not shown on a running network.

**Cause.** An entry had 4,096 bytes for its header beside a full body. A header has 10 bytes for each chain with a drain
time, so up to 20 KiB. Validators could not have decoded such a proposal.

**Fix.** An entry has 64 KiB for its header.

**Test.** `the_largest_header_fits_beside_a_full_body`.

**Result.** Each test fails without the fix.

**Cost.** None.
