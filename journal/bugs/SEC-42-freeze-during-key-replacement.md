# SEC-42: a freeze was refused while a verifier's key was being replaced

Found by a model tester of the operator's tools, with `1-freeze-refused-during-key-replacement.mjs`.

**Symptom.** With a successor scheduled at the old key's address, `change freeze` failed with "nodes ... both have port", for the whole notice.

**Cause.** A freeze cancels one rollup's scheduled verifiers. That rollup then keeps the old key while the others get the new one, and every change was checked for such defects.

**Fix.** Under rules version 3, a change that only freezes and revokes is not checked for defects or risks, since it adds no key, address or price. That also covers a revocation on a network
with an inherited risk, whose description counts the keys, and so looked new (by reading).

**Test.** `a_freeze_is_accepted_while_a_successor_is_scheduled_at_its_verifiers_address_from_version_3`, which failed before the fix. The case passes.

**Limit.** Version 2 must replay as it is, so until version 3 is active, the old key needs a `move-node` first.
