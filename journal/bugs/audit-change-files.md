# A continuous audit filled its disk

The state store writes the keys that each checkpoint has changed to `*.changes` files, so that a verifier can export a snapshot's changes.
It does so until its user says otherwise. A node's snapshot maintenance says that for every chain; the audit, which shares the store, never did.

Found in [the hour](../decisions/one-hour.md): the audit's directory grew by 117 MiB a minute, where its shards grew by 18.
After 44 minutes it had 5,699 such files, of 4.3 GB. That is 140 GB a day. No test had run an audit for long enough to write one.

The audit now turns the record off for each chain that it opens, which also deletes existing files.
`an_audit_keeps_no_files_of_changes_for_snapshots` failed before the change.
