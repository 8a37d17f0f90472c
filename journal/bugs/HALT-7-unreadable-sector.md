# HALT-7: one unreadable sector stopped every start

**Found by** a model tester of `8b6a3d3`'s recovery, with the case `recovery/unreadable-sector.mjs`.

**Symptom.** With `EIO` in the newest batch segment, a manifest, an identity file or the vote mark, a validator exited at each start.

**Cause.** An unreadable file normally starts a rebuild. These files belong to owners that repair them one by one, and so turn that off. The
owners handled wrong bytes, and passed a failed read on as a fatal error. The simulated disk could not fail a read, so no test saw it.

**Fix.** An unreadable manifest or identity file counts as missing, as a corrupt one does, and is written again. A segment that cannot be read whole is
read by sector, with zeros for those that fail, so the existing recovery keeps its other records. An unreadable sector is reported as damage even beyond
the recorded synced length: zeros there would pass as a torn write, and cut acknowledged batches silently. The vote mark is treated as a damaged one.

**Tests.** The simulated disk has `FileDamage::FailReads`. `an_unreadable_sector_loses_only_its_own_records`, `an_unreadable_manifest_is_rewritten` and
`either_identity_file_restores_an_unreadable_other_one` each failed without the fix. With `--files '^data'`, the case passed for all 27 kinds of file.
The vote mark is covered by `a_validator_serves_its_blocks_once_it_is_ready_after_damage_to_any_file`, and the case passes with its default files.

**Cost.** None on an intact disk.
