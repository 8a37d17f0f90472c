# A node died while it restarted itself

**Symptom.** After a full disk, a node logged that it was restarting, and then vanished without another line. A model's review saw it once in 15 restarts
of an operator that was answering requests.

**Cause.** A restart shuts all sockets down and then executes the program again. The standard library restores the default action of `SIGPIPE` just before
`exec`, while the other threads still run. The RPC server writes with `writev`, which raises that signal on a closed socket. The node's own exit status was not
recorded, but a small program with those steps was killed by `SIGPIPE` in 15 of 20 runs, and in none once it blocked the signal.

**Fix.** Every thread of a node blocks `SIGPIPE`. The test is `a_write_to_a_closed_socket_does_not_end_a_restart`.
