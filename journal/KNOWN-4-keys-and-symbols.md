# KNOWN-4: weak keys, look-alike symbols and gaps of governance

**Found** in the journal's own admissions (`registry-checks.md`, `freezing.md`), which a model tester of 8b6a3d3 collected.

**Fixed.** Only the zero key was refused, although anyone can sign for every key of small order. Symbols were checked against a
list of invisible characters, which was incomplete and knew no look-alikes. Rules version 3 refuses such keys, and symbols
outside printable ASCII. Under version 1, validators applied none of these checks to a change; they now admit changes by the
newest checks under any version. Tests: `a_key_of_small_order_is_refused`,
`an_ambiguous_symbol_is_refused_from_version_3_and_by_every_preview`.

**Cost.** A new symbol cannot have a space or a currency sign outside ASCII.

**Open, and not attempted.** Each has a test that is expected to fail.

| Gap | What a fix needs | Test |
|---|---|---|
| A scheduled rollup can be neither frozen nor cancelled | A rule that nodes which prepare for the rollup also follow | `a_scheduled_rollup_can_be_frozen` |
| After a revocation down to the threshold, one verifier can block withdrawals while the notice of new verifiers runs | A notice that counts only committed time, and still lets dead verifiers be replaced | `new_verifiers_wait_while_a_revocation_keeps_users_from_withdrawing` |
| A production genesis without governors can never revoke a key | Required governors, or revocations by validators | `a_production_genesis_needs_governors` |

A change also cannot be checked for one member that runs several hosts, because the registry names no members.
