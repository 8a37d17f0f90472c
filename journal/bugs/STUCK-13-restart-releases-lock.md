# STUCK-13, second part: a restart released the key's lock

**Found by** a model tester of `8b6a3d3`, in a review, with the case `review/restart-releases-key-lock.mjs`.

**Symptom.** A node restarted itself for a rebuild, a waiting duplicate took its lock, and the first exited with "already running".

**Cause.** Rust opens files with close-on-exec, and a `flock` ends with its last descriptor.

**Fix.** The restart passes the locked file as the standard input, which a node never reads, and the new program recognizes it by its inode.
An inherited descriptor number would need `unsafe`, and a POSIX record lock would not exclude a running older program.

**Test.** `a_node_keeps_the_lock_of_its_key_while_it_restarts` blocks a thread on the lock, and failed without the fix. A first attempt added that
thread to the test of refused writes, and passed without the fix, so it was dropped. The case passes.

**Cost.** None.
