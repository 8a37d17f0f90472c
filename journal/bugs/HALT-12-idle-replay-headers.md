# HALT-12: the replay of a quiet rollup held every base header of its idle time

**Found by** a model tester of the core of 8b6a3d3. A new replica of a rollup with 3 blocks in 100,000 base blocks peaked at
178 MiB, against 91 MiB for a busy one. That extrapolates to about 2 GB for each idle day.

**Cause.** A replay read 192 chain blocks ahead, however many base blocks that was. The header window dropped the first input's
anchor meanwhile, and `load_header` fetched and kept everything from the window down to it.

**Fix.** A replay also stops reading once its oldest unexecuted input is one input window old. The header window is sized for
that distance, so nothing is fetched again. The backfill and the ledger use the same code.

**Elsewhere.** Live execution keeps inputs for the same window. `load_header` can still be given an old height by a preview, until
the next base block removes it, or by a peer's consumed count, until that call's timeout.

**Test.** `a_replay_does_not_load_the_headers_of_an_idle_period`. Without the fix it saw a request for 436 headers, with a limit of 80.

**Case.** The tester's `8-replay-of-quiet-rollup-loads-all-headers.mjs` exits 0: 86 MiB against 95 MiB at 100,000 base blocks.

**Cost.** A sparse chain's batches are fetched in more requests, up to one for each block. Not measured.
