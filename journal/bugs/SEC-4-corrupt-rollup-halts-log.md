# SEC-4: two verifier keys halt the log

**Found** by a model tester's review of 8b6a3d3, with the case `review/corrupt-rollup-halts-log.mjs`. Two verifiers each posted
4,096 commitments under one signature, one of them invalid.

**Cause.** For each candidate, every proposal hashed the valid attestation of 256 KiB again, and nothing evicted a candidate
whose check had failed. Valid attestations of that size could also have filled a body.

**Fix.** Every attempt is charged to the proposal's budget of HALT-1, for its signatures, hashes, totals and releases. A report
whose signature or content fails is evicted, and its signer's other reports are tried last. Attestations enter a block only
together with their commitment. An attestation has at most 256 commitments, as correct verifiers' always had. A chain gets
at most 4 commitments in a block, and commitments leave 256 KiB of the body, so a freeze fits.

**Tests.** `an_attestation_is_authorized_before_its_reports_are_read_and_has_bounded_size`,
`failed_attempts_are_bounded_and_not_repeated`.

**Result.** Each test fails without the fix. The case passes, with 600 of 600 blocks. Its requests now exceed the limit of 256, so only the unit test reaches the budget.

**Cost.** None measured.
