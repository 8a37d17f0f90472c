# STUCK-78: a replica panicked at its start if its output was on a full disk

Found by a model tester of the full-disk fixes, with `1-replica-panics-on-full-log-disk.mjs`.

**Symptom.** `interlane replica >> LOG` exited with 101 instead of waiting for space.

**Cause.** `println!` panics if its write fails.

**Fix.** The two lines that it prints at its start ignore that error.

**Test.** `a_replica_starts_although_its_output_cannot_be_written`. It was checked later with `println!` put back: the replica panics with
"failed printing to stdout", and the test fails.

**Cost.** Those lines are then lost.
