# HALT-8: a rebuild could not finish on a disk that was 65% full

**Found by** a model tester of `8b6a3d3` who followed up leads, with the case `leads/rebuild-fills-half-full-disk.mjs`.

**Symptom.** After one flipped bit, a validator filled its 200 MiB disk and stayed unready.

**Cause.** A full disk freed only `damaged/rebuilt/`, which exists once the rebuild has finished.

**Fix.** It frees `damaged/rebuilding/` too, also for an exceeded quota, or when the refused write was larger than the probe. A copy that includes a log
goes only while enough peers report an intact one. The case's own damage is now [repaired in place](LOSS-9-log-repair.md).

**Test.** `a_rebuild_that_fills_the_disk_deletes_what_it_has_set_aside`, which damages the store. The case failed on `8b6a3d3`, and passes with 137 of 202 MiB used.

**Cost.** On a full disk, the operator cannot examine the damaged files.
