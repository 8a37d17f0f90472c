# STUCK-90: a signature in a stall looked up each submitted transaction in turn

Found by a model tester of [STUCK-80](STUCK-80-rust-client-reuses-nonce.md)'s fix, with `2-signing-looks-up-each-stalled-transaction.mjs`. No release has it.

**Symptom.** After 100 stalled transfers that one endpoint had missed, the next took 37 to 50 s to sign and submit.

**Cause.** Each nonce took three round trips, and the next one's lookup started only after them.

**Fix.** Consecutive nonces are checked concurrently, in groups that double from 1 to 32. So a signature that meets one such nonce still makes one lookup.

**Test.** `stalled_transactions_are_looked_up_concurrently` failed with groups of 1. The case takes 4.8 s, with an optimized driver where the tester's was not.

**Cost.** Up to 32 concurrent requests to an endpoint for each signature, of which those after the first lost transaction are wasted.
