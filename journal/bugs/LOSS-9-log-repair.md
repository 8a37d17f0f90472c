# LOSS-9: one flipped bit on each validator halted the log

**Found by** a model tester of `8b6a3d3` who followed up leads, with the case `leads/flipped-bit-in-every-log.mjs`.

**Symptom.** Each validator had one flipped bit, in a different entry. After a restart the log stayed halted, and no node served any of 110 final receipts.

**Cause.** The consensus library's archive cuts its newest section at the first value with a wrong checksum, and cannot replace a value. Our only repair was
to give up the whole log, which needs one peer without any damage.

| Option | Verdict (only the last was built) |
|---|---|
| Keep the library's archive, with repaired entries in a second store | It still cuts the section when it opens it |
| Rewrite damaged sections before the library opens them | It needs a reader of its private format anyway, and a restart for each find of the scan |
| **Implement marshal's two storage traits ourselves** | The files of values keep their format, and nothing is ever cut |

**Fix.** Each log index has a checksummed slot at a fixed offset of an index file. A value that fails its check counts as missing, and its replacement is appended.
A task asks the peers for every missing entry (`GetLogEntries`), and accepts one by its successor's hash link or by its certificate. A peer answers from whatever
it has, damaged or not, so nobody waits for anybody. Lost slots are recomputed from the values. Meanwhile `/ready` names the file. Nothing is moved to `truncated/` any more.

The first start converts the library's key files. A release that finds no key files would delete the values, so a file with a name that it cannot parse makes it
refuse the archive instead. That was [not enough](LOSS-17-rollback-discards-log.md) for `8b6a3d3`.

**A log that `8b6a3d3` had already cut** stayed halted, as a model tester of this fix showed with `1-truncated-log-stays-halted.mjs`. The repair now reads `truncated/` as it reads a peer's answer. It looks
for a correct checksum at every offset of a damaged value, and stores an entry only if its certificate or its successor proves it, so an imitation is harmless. The directory goes at a start that finds no entry missing.
The test is `logs_that_an_earlier_release_has_cut_at_a_damaged_value_are_restored`. It and the case failed before, and pass.

**Also fixed.** A pruned validator that lost marshal's own files waited for entry 1 and filled no later gap. It now gives marshal a floor. An unreadable
journal or cache file sets only that file aside.

**Failed attempt.** Recomputing the slots first stopped at a replaced value, which stays in the file. It now steps over one. It does not search for the next valid
checksum, because a transaction can contain bytes that imitate an entry.

**Tests.** `validators_with_damage_in_different_entries_repair_each_other`, `entries_that_follow_a_corrupt_one_are_kept_when_the_log_is_opened`,
`a_pruned_validator_that_has_lost_the_state_of_marshal_fills_later_gaps`, and for the conversion `archive_of_the_library_opens_whole_even_with_a_damaged_page_of_keys`.
The case failed on `8b6a3d3` and passes. Three fault tests asserted the old mechanism (data set aside, or a file in `truncated/`). Two now assert that every validator serves
its blocks again, and the third deletes a file of values instead of a key file.

**Cost.** About 600 lines of storage code are ours instead of the library's, and the format changes one way. An entry that is damaged on every validator that holds it still needs a backup.
