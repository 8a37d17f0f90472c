# STUCK-83: `host` and `replica` exited on a full disk if a pid file, a link or a key was missing

**Found by** a model, as a lead from STUCK-72 and STUCK-79. The developer reproduced it on a full tmpfs.

**Symptom.** Both commands exited with "No space left on device", so no node ran once there was space. `host` did so for a missing or empty pid file and for
missing links to allocations, and `replica` for a missing or empty pid file and for its first key. With those files in place, both kept running.

**Cause.** STUCK-72's fix repeated only the write of the configuration.

**Fix.** All of these writes are repeated. That happens before the signal handlers are installed, so SIGTERM still ends the wait.

A node of a `host` still exits if its own pid file lacks space, and the host starts it again; it came up once there was space. A wait in `PidFile::acquire` was
rejected by reasoning: a waiting node has no id in that file, so the successor of a killed host could not find and stop it.

**Tests.** The four in `operations/full_disk.rs` for a pid file, the links and the key fail with the earlier program. The six cases on the tmpfs pass.

**Cost.** As for STUCK-72, no node runs during the wait.
