# AUDIT-START: a new continuous audit exited while no source responded

**Found by** the run of [one hour](../decisions/one-hour.md), which started the audit together with the nodes.

**Symptom.** A new `interlane audit --follow` exited if neither its archive nor a validator responded yet. One with a checkpoint waited.

**Cause.** The retries began in `follow_network`. An audit without a checkpoint reads its first state earlier, in `Auditor::open`.

**Fix.** `AuditConfig::retries_forever` applies to that read too. An archive of another network, a local failure and a violation still end the audit.

**Test.** `a_new_audit_that_retries_waits_until_its_archive_or_a_validator_responds`.
