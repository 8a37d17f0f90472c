# STUCK-79: a node could not rewrite its pid file on a full ext4 disk

**Found by** a model tester of STUCK-72's fix, with the case `3-pid-file-on-full-ext4.mjs`.

**Symptom.** After root had filled the disk, `host` and `replica` of an ordinary user exited at every start with "No space left on device" for a pid file.

**Cause.** `PidFile::acquire` truncated the file and then wrote it. ext4 adds the freed block to root's reserve. The earlier cases used a tmpfs, which gives the page back.

**Fix.** It overwrites the old id, and truncates afterwards, which needs no new block.

**Test.** `a_stale_id_is_replaced_in_a_file_that_cannot_grow` uses a sealed memory file, and fails without the fix.

**Cost.** None. A very first start, which has no pid file yet, still needs space, and waits for it (STUCK-83).
