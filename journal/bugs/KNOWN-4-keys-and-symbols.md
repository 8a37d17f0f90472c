# KNOWN-4: weak keys, look-alike symbols and gaps of governance

**Found** in the journal's own admissions (`registry-checks.md`, `freezing.md`), which a model tester of 8b6a3d3 collected.

**Fixed.** Only the zero key was refused, although anyone can sign for every key of small order. Symbols were checked against a
list of invisible characters, which was incomplete and knew no look-alikes. Rules version 3 refuses such keys, and symbols
outside printable ASCII. Under version 1, validators applied none of these checks to a change; they now admit changes by the
newest checks under any version. Tests: `a_key_of_small_order_is_refused`,
`an_ambiguous_symbol_is_refused_from_version_3_and_by_every_preview`.

**Cost.** A new symbol cannot have a space or a currency sign outside ASCII.

**The gaps of governance** are fixed in rules version 3 too. The tests are in `crates/settlement/tests/rules`, and each fails with its fix disabled.

| Gap | Fix | Test |
|---|---|---|
| A scheduled rollup could be neither frozen nor cancelled | A freeze removes it, with its scheduled verifiers and fees. No node prepares for a rollup before it starts | `freezing_a_scheduled_rollup_cancels_it_from_version_3` |
| After a revocation down to the threshold, one verifier could block withdrawals while the notice of new verifiers ran | Once per `proof_window`, a notice is extended by that period if a minority can stop the rollup, and its newest input has waited that long or its input fills half of the cap | `new_verifiers_wait_while_a_revocation_keeps_users_from_withdrawing` |
| A genesis without governors could never revoke a key | 2f+1 validators can revoke, freeze and resume there. They could already finalize anything, so no trust is added. Requiring governors was rejected: it helps no existing network | `validators_revoke_freeze_and_resume_on_a_network_without_governors_from_version_3` |
| A change skipped the production minimum of the base fee | It is checked like the other risks | `a_production_network_cannot_lower_its_base_fee_below_that_of_a_genesis` |
| A change cannot be checked for one member that runs several hosts | None. The registry names no members, and nothing could prove who runs a host. A genesis takes the topology's word for it | |

For the notice, validators' signatures on every new set after a revocation were rejected, because the usual answer to one stolen key would need them.
A watermark of each period's input would be exact, but needs a new snapshot format.

**Cost and limits.** If one of two remaining verifiers is lost for good, a successor needs a freeze and f+1 validators. A verifier that keeps adding
input can withhold a commitment until half of the cap is used, 2,048 blocks at 30 s each, so a withdrawal can be 17 hours late and count against the 7 days.
[SEC-49](SEC-49-notice-without-commitments.md) later replaced both signs with the age of the oldest input.
