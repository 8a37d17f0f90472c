# KNOWN-18: anyone can claim a relayer's index

Admitted in `planned-restarts.md`. It follows from the brief: anyone can relay, so relayers have no keys.

An index grants nothing. A sequencer uses it only to tell a backup at once that its predecessor has exited. A false claim can hide that
exit, after which the backup's timeout applies. Or it invents the exit of an index that is not connected, after which the backup relays
that shard for 30 s, as it should. Batchers drop duplicate deliveries.

`a_backup_relayer_takes_over_although_another_process_claims_the_index_of_its_predecessor` holds such a claim while the real relayer is
killed. Every payment arrives once, with no stall of 500 ms in simulated time.
