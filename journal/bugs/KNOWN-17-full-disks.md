# KNOWN-17: without retention, disks fill and the log halts

**Found by** the project's own notes. It follows from the design: without `retention_ms` a node promises to keep everything, on a finite disk. Deleting by default would lose the only data from which an audit can start.

What must hold is that the halt loses nothing and ends. On real processes under load, each validator got a tmpfs with 2 MiB to spare. The log halted once two were full, and `/ready` named the refused write.
In the first of two runs every node was ready 2 s after the disks were enlarged, without an operator's restart. All 88 and 86 earlier receipts were unchanged, and the audit, which only the second run made, passed.
`f25_replicas_with_full_disks_wait_and_resume` and `a_full_disk_makes_a_validator_unready_and_is_not_damage` test the same in simulation.
