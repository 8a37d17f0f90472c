# LOSS-3: rebuilds lost the log's certificates

**Found by** a model tester of `8b6a3d3`'s recovery, with the case `recovery/rebuilds-lose-certificates.mjs`.

**Symptom.** After two forced rejoins and a rebuild of each validator, no follower could read past one height. The last validator stayed unready, and the audit failed.

**Cause.** Marshal fetches forwards with certificates and backwards by hash without them, and never returns for those. Readiness ignored them, so each
rebuild could lose more. A feed took 1,024 blocks without a certificate for a lie.

**Fix.** A validator asks each peer for every certificate that it lacks, and serves those that arrive after their block was archived. It is ready only once 2f peers have
answered for all but 16, and it keeps asking the others. A peer does not answer beyond the entry that it has reached. This also restores certificates that were cut from an
old file (KNOWN-1).

For networks that have already lost certificates, a feed now [crosses a gap of any length](SEC-13-uncertified-updates.md) by its hash links.

**Looked at too.** `list_valid_ranges` reads a missing header as an invalid proof, and `fetch_consumed_counts` a missing record as 0. Both only make a pool
post a range again, so they are unchanged. A view that starts at an old height cannot check a chain's first inputs, but replay and storage repair compare them with their own.

**Tests.** `rebuilt_validator_serves_the_certificates_of_the_entries_that_it_fetched_by_hash` and `a_feed_reads_a_long_run_without_certificates_whatever_one_validator_sends`.
The case failed on `8b6a3d3` and passes.

**Cost.** A rebuild verifies each certificate. Where no validator has any, marshal still fetches one entry for each round trip.
