# STUCK-69: a file of batches that is restored alone is ignored

Found by a model tester (operations).

**How it showed.** The same page of a batch file was zeroed on all four validators. After they had found it, that file was restored on one of them from its backup. All stayed unready.

**Cause.** A node removes corrupt batches from its index, which is in `store/`, and does not read an indexed file again. The documents did not say what to restore for `batches/`.

**Fix.** `docs/reference/storage.md` now says to restore the whole data directory, which the tester's script passes with `--whole`. The code is unchanged, so a file that is restored alone is still ignored.

**Test.** `one_restored_data_directory_replaces_a_batch_that_is_corrupt_on_every_member` checks the documented procedure. It guards no change of the code, so it has never failed.

**It breaks no promise.**

- The case needs the same batch damaged on all four members. Assumption L3 of `docs/reference/promises.md` allows f, and says that a rollup can stop for good if every copy is lost.
- The row for `batches/` in `docs/reference/storage.md` was not weakened. Since `ca4b5c5` it has promised only a fetch from the storage group, and no page has offered a restore of one of its files.
- Nothing is answered wrongly, and the attempt loses nothing. We ran the case again on a devnet's processes, with 64 bytes of the first segment zeroed on all four validators:

| Step | `/ready` of the four, 30 s later | A new payment between rollups |
|---|---|---|
| Damage | 503 | Delivered |
| That file restored on one | 503 | Not tried |
| Then its whole data directory restored | 200 | Delivered |
