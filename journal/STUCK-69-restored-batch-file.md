# STUCK-69: a file of batches that is restored alone is ignored

Found by a model tester (operations).

**How it showed.** The same page of a batch file was zeroed on all four validators. After they had found it, that file was restored on one of them from its backup. All stayed unready.

**Cause.** A node removes corrupt batches from its index, which is in `store/`, and does not read an indexed file again. The documents did not say what to restore for `batches/`.

**Fix.** `docs/disk-faults.md` now says to restore the whole data directory, which the tester's script passes with `--whole`. The code is unchanged, so a file that is restored alone is still ignored.

**Test.** None.

**Not an open bug.** No document has promised that a file of `batches/` can be restored alone. Those of `8b6a3d3` speak only of restoring a node from a backup, and the current ones name a single file only for `log-v1/archive-*`.
