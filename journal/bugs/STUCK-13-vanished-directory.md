# STUCK-13: a validator whose data directory vanished refused every later start

**Found by** a model reviewer of `8b6a3d3`, with the case `review/lost-directory-blocks-validator.mjs`.

**Symptom.** Each start exited with "has data but no file `identity`".

**Cause.** The check whether the log is pruned created an empty `log-v1/`, which the next start took for unidentified data.

**Fix.** The check creates nothing. Any node also restarts within 250 ms once its store has disappeared, instead of writing to deleted files until the next scan.

**Test.** `a_validator_whose_store_disappears_restarts_and_no_check_creates_a_log_directory`. The case passes.

**A directory that `8b6a3d3` had left in that state** was still refused, as a run of both programs showed. An empty `log-v1/` now counts as no data
(`a_log_directory_without_an_identity_is_accepted_only_if_it_is_empty`, which fails without that). The same run now ends with a ready validator.

**Cost.** Four `stat` calls a second.
