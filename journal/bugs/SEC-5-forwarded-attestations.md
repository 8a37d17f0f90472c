# SEC-5: one validator blocks all commitments

**Found** by a model tester of Byzantine nodes at 8b6a3d3, with the case `byzantine/forwarded-attestation-blocks-commitments.mjs`.
A validator forwarded each attestation with one more release, and no chain committed.

**Cause.** The signature covers a commitment, and only settlement can check that the releases belong to it. The longer report
replaced the signer's own, and its failure marked the signer.

**Fix.** Only its signer may post an attestation; the connection authenticates it. No correct node ever forwarded one. A refused
report is evicted instead of marked, so a repeat is tried again.

**Also looked at.** A slot's signature covers its entries, and votes were already taken only from their voter.

**Test.** `a_forwarded_report_with_an_extra_release_does_not_block_its_signer`. The other tests of the validator now post each
attestation from its signer's endpoint.

**Result.** Each test fails without the fix. The case passes.

**Cost.** None.
