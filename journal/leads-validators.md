# Leads on validators and hosts

From model testers' reading of `8b6a3d3` and of its fixes.

| Lead | Result |
|---|---|
| A validator without retention that is down past its peers' retention deletes its archive | Fixed with [LOSS-6](LOSS-6-only-full-log.md) |
| A liar chooses a joining validator's log floor | Fixed with [HALT-2](HALT-2-unequal-pruning.md): the entries from that floor are copied before it is accepted. `log_floor_that_is_far_from_its_snapshot_is_refused` has a liar with a floor that is too old, and one that is too new |
| A liar omits a replay's first inputs | The view cannot tell, but its two users compare the inputs with their own. `repair_detects_omitted_inputs` covers storage |
| Lost backfill requests do not expire | They expire once their peer is idle, or after 30 s. See [KNOWN-11](KNOWN-11-validators.md) |
| A second cut overwrites `truncated/` | Nothing is cut since [LOSS-9](LOSS-9-log-repair.md) |
| A follower's proof of later votes is only in memory; followers get 500 ms | [LOSS-27](LOSS-27-late-followers.md) |
| One validator decides whether the network prunes | [LOSS-28](LOSS-28-one-validator-asked.md) |
| A replica's requests have no limit for each peer | [SEC-38](SEC-38-replica-fetches.md) |
| A restore's retry keeps drops from being written | [PAY-41](PAY-41-drop-during-restore.md) |
| Drain times outgrow a header | [HALT-11](HALT-11-large-header.md) |
| `has_unpruned_log` and `has_intact_log` claim too much | [LOSS-19](LOSS-19-log-with-a-gap.md) |
| `possible_sources` is lost at a restart | [LOSS-18](LOSS-18-restart-forgets-sources.md) |
| A directory that `8b6a3d3` left after its data vanished is refused | Reproduced and fixed, under [STUCK-13](STUCK-13-vanished-directory.md) |
| The timeouts' backoff slows the recovery from an outage | Only speed. In simulation, after 2, 5, 10, 30, 60, 65, 70 and 300 s without a proposal, five more blocks took 0.3, 1.3, 2.7, 1.9, 3.9, 5.3, 0.3 and 0.7 s. `the_log_resumes_within_one_view_of_the_longest_timeouts` bounds that |
| A host signals a process id from another PID namespace | Reproduced with a locked file that names another process, and fixed: the process must have that file open. `only_a_process_that_has_the_locked_file_open_is_killed` fails without that |
| A symbolic link puts the vote mark inside the data directory | Reproduced and fixed: both paths are resolved first. `documented_node_configuration_parses_and_wrong_ones_are_refused` fails without that. A bind mount still hides it |
