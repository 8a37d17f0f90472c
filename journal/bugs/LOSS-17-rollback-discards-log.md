# LOSS-17: starting `8b6a3d3` on an upgraded directory discarded the log

**Found by** a model tester of the fixes, with its case `2-rollback-discards-log.mjs`.

**Symptom.** The old program set the converted log aside, continued from a snapshot and was ready. The only full log was gone.

**Cause.** The fix of LOSS-9 guards the converted archive with a file name that the consensus library cannot parse. 0.4.0 exits on that error, but `8b6a3d3` takes it for damage.

**Fix.** Before any service converts its data, a node of any role adds a suffix to the network in `identity.v1.manifest`. `8b6a3d3` compares that field first, and exits with
both values, so its error ends in "with data that only a later release opens". This program likewise refuses any other suffix.

**Test.** `the_previous_release_refuses_a_directory_once_this_one_has_checked_it` fails without the fix. `a_node_claims_a_directory_of_the_previous_release_before_its_services_start`
makes a service's start fail in a real process, and fails if `start_node` claims the directory only afterwards. The case passes with `--short` and in its long form, in which the audit passes after the old program's start.

**Cost.** Going back to `8b6a3d3` needs an empty data directory or a backup. A directory of 0.4.0 gets the suffix only once its first start has succeeded.
