# SEC-8: an outdated draft restores a revoked key

**Found** by a model tester of governance at 8b6a3d3, with the case `governance/stale-draft-restores-key.mjs`.

**Cause.** Drafting gave an existing file the next sequence number, which defeated that number's purpose: its operations held
lists of verifiers from before the revocation. Each kind of operation also had its own partial model of the earlier ones in the
draft, and that of `revoke-verifier` omitted added rollups.

**Fix.** A draft with another sequence number is refused. A new operation is derived from the registry that settlement
computes for the draft so far, so the partial models are gone.

**Also looked at.** `replace-verifier`, `add-verifier` and `set-fees` ignored drafted rollups too, and use the same registry now.
`submit` already refused an outdated file.

**Tests.** `an_outdated_draft_is_refused`, `a_revocation_covers_a_rollup_of_its_own_draft`.

**Cost.** A draft must be made again after another change is applied.

**Seen failing.** A build with this fix disabled fails both tests.
