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

## Suspected halts

Model testers saw each once, and kept no logs. A model developer ran devnets of 15 real processes under cross-rollup payments, on a 32-core machine whose load average was 150 to 460.
A recovery ends when every node is ready, every transaction is final and every message is consumed. The times include 1 s of further load.

| Lead | Method | Result |
|---|---|---|
| No finality for 60 s after all verifiers were paused for 120 s | 16 pauses of all verifiers for about one to two and a half minutes: under load, idle, with retention, and together with the operators | Not reproduced. Each recovered, in 5.6 to 24 s. A verifier first applies every base block that it has missed, which took most of one slow run. By reading, no timer on that path grows with the pause: a feed retries after 25 ms, a replay after 500 ms, and an attestation after 150 ms |
| One verifier was silent for 12 s after SIGCONT | A status request to every RPC endpoint after those pauses, after 18 pauses of one verifier for 45 s, and after 4 in which it shared one core with eight busy loops | Not reproduced. The slowest answer took 3.2 s. The last four runs tested a guess, that a starved `SCHED_IDLE` thread holds a lock; their slowest answer took 0.9 s |
| A network with nodes of `8b6a3d3` did not recover from a long stall | 10 pauses and 4 kills of two to four validators, for 58 to 133 s, with one to three validators on the new program | Not reproduced. The pauses recovered in 1.8 to 13 s. Two kills took 23 s, which fits the [delay after a stop](LOSS-27-late-followers.md): an old follower refuses the question, and so counts as silent for the whole 20 s |
| A new network of both programs took about 100 s to become ready | Two such networks, with one and with two new validators | Reproduced: 113 and 114 s. The first block came after that 20 s delay. Each new storage node then waited for twice `certificate_lifetime` ([STUCK-37](STUCK-37-rolling-upgrade.md)), 840 blocks, which took 91 s at that load. Both waits are bounded, and prevent a loss. All other nodes were ready during the second |

Ending the delay at a follower's refusal was rejected: a new follower that is still starting gives the same refusal, and may hold the only proof of later blocks.

The first five runs did look like permanent halts, through a fault of the script. Its shell exited while nodes were stopped, and those died of SIGHUP, as members of an orphaned process group.
That leaves no line in a node's log, only one in the devnet's output. Whether it explains the testers' observations is unknown.
