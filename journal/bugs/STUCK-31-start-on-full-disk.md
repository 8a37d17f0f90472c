# STUCK-31: `host` and `replica` exited on a full disk

**Found by** a model tester of the operator's tools of `8b6a3d3`.

**Symptom.** Both exited with "No space left on device", so no node of the host started.

**Cause.** Each start wrote the unchanged configuration again, through a temporary file.

**Fix.** A file with equal contents is left alone.

**Test.** `an_unchanged_file_is_not_written_again` failed without the fix.

**Cost.** None.
