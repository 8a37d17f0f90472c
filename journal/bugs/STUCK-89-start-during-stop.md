# STUCK-89: a new `host` gave up while the old one was still stopping

**Found by** a model tester of [WRONG-63's fix](WRONG-63-host-kills-nodes-on-sigterm.md), which caused it.

**Symptom.** With one node paused, `kill` of the host followed at once by `interlane host` exited with "already running". The old host exited 2 s later, so no node ran. It showed in 3 of 3 runs. systemd waits for the exit, and was not affected.

**Cause.** A start waited 3 s for the pid file's lock. A stopping supervisor now holds it for up to 5 s, plus its nodes' exit. `devnet` had the same limits.

**Fix.** Every start waits for the sum, 8 s.

**Test.** `a_start_waits_for_a_supervisor_that_must_kill_a_node` fails without the fix.

**Cost.** A second start of a running program reports that after 8 s instead of 3.
