# WRONG-63: a planned restart of `host` killed its nodes, so log filters repeated logs

**Found by** a model tester of the operator's tools, with `host-sigterm-repeats-logs.mjs`.

**Symptom.** While clients polled `eth_getFilterChanges`, 11 of 60 restarts of a host with SIGTERM repeated logs. So did 3 of 50 in which the nodes got the signal too, as
under systemd. The same node under `interlane node` repeated none in 110.

**Cause.** The signal dropped the supervisor's future, which sent SIGKILL to each node. A node's wait for its running polls (WRONG-41) never ran. The host also
exited without waiting for its nodes. `devnet` stopped its nodes with SIGKILL too, and both commands did so with the nodes that a killed predecessor had left.

**Fix.** All three paths send SIGTERM, wait for the exit, and send SIGKILL after 5 s.

A model tester of that fix found three more faults. A devnet that was stopped before it was ready still killed its nodes, and 6 of 15 such stops repeated logs; it now terminates them, also if its start fails.
A devnet waited 5 s for each paused orphan in turn, 97 s in all; it now waits for all at once, which has no test because only its duration differs. The third is [STUCK-89](STUCK-89-start-during-stop.md).

**Tests.** The four in `operations/termination.rs` fail with SIGKILL put back. The tester's case, with 200 filters, on a heavily loaded machine:

| Signal | Restarts that repeated logs |
|---|---|
| To the host, with SIGKILL put back | 11 of 60 |
| To the host | 0 of 60 |
| To the host and its nodes | 0 of 60 |

**Cost.** A stop waits for the nodes, which takes up to 5 s if one is paused or hangs. Such a node is killed, and can still repeat logs.
