# SEC-13: one validator's invented updates filled a follower's memory

**Found by** a model tester of `8b6a3d3` with lying nodes, with the case `byzantine/uncertified-feed-exhausts-memory.mjs`.

**Symptom.** 32 compressed updates of 250 KiB took 2 GiB on another validator.

**Cause.** A feed kept up to 1,024 updates until a certificate authenticated them, whatever their size.

**Fix.** It keeps at most 16 MiB after decompression for each subscription. Beyond either limit it drops the updates, and keeps only their hashes, at most 65,536. Once a
certificate proves the run, it subscribes again and accepts those blocks by hash. A plain refusal would have stopped followers at correct large blocks.

**Test.** `large_updates_without_a_certificate_are_not_kept`, which fails without the limit on bytes. The case passes, with 346 MiB on the validator and 274 MiB on the verifier. The encoding is unchanged.

**Cost.** Such a run is downloaded twice.
