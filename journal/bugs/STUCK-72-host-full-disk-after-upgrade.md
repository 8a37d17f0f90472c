# STUCK-72: `host` exited on a full disk at the first start after an upgrade

**Found by** a model tester of the operator's tools, as a lead.

**Symptom.** Four hosts ran `6a83835`, each on a tmpfs. One disk was filled, and all started with the new program. That host exited with
"No space left on device" for `config/base-0.toml`, so none of its nodes resumed once there was space.

**Cause.** STUCK-31 skips only an unchanged file, and an upgrade or an edited topology changes the configuration. `replica` writes its own in the same way.

**Fix.** Both commands print one warning and repeat the write every second while space or a quota is lacking. `--configure-only` still fails at once.
Starting the nodes with their old files was rejected, because it would ignore the operator's edits.

**Test.** `a_write_is_repeated_only_while_the_disk_is_full` writes to `/dev/full`, and fails without the repetition. The case above failed before the fix, and passes.
That test did not cover the callers. `a_host_waits_for_space_for_its_configuration` and `a_replica_waits_for_space_for_its_configuration` were added later, and run the commands
with a preloaded library that refuses the writes. Both fail if the command writes only once.

**Cost.** No node of the host runs during the wait, so its `/ready` and `/metrics` are unreachable.
