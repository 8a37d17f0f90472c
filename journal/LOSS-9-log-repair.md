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
it has, damaged or not, so nobody waits for anybody. Lost slots are recomputed from the values. Meanwhile `/ready` names the file. `truncated/` no longer exists.

The first start converts the library's key files. A release that finds no key files would delete the values, so a file with a name that it cannot parse makes it
refuse the archive instead (read in the library's source, not run).

**Also fixed.** A pruned validator that lost marshal's own files waited for entry 1 and filled no later gap. It now gives marshal a floor. An unreadable
journal or cache file sets only that file aside.

**Failed attempt.** Recomputing the slots first stopped at a replaced value, which stays in the file. It now steps over one. It does not search for the next valid
checksum, because a transaction can contain bytes that imitate an entry.

**Tests.** `validators_with_damage_in_different_entries_repair_each_other`, `entries_that_follow_a_corrupt_one_are_kept_when_the_log_is_opened`,
`a_pruned_validator_that_has_lost_the_state_of_marshal_fills_later_gaps`, and for the conversion `archive_of_the_library_opens_whole_even_with_a_damaged_page_of_keys`.
The case failed on `8b6a3d3` and passes. Three fault tests asserted the old mechanism (data set aside, or a file in `truncated/`). Two now assert that every validator serves
its blocks again, and the third deletes a file of values instead of a key file.

**Cost.** About 600 lines of storage code are ours instead of the library's, and the format changes one way. An entry that is damaged on every validator that holds it still needs a backup.
