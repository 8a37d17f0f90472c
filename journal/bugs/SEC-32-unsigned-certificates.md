# SEC-32: unsigned certificates stalled all ordering

**Found by** a model tester of the core of 8b6a3d3. A sequencer that did not lead shared 50 unsigned certificates a second, each with
2,048 batches of an unreachable `min_anchor`. Transfers on another rollup took up to more than 30 s.

**Cause.** Signatures were checked after `min_anchor`, so these were never found invalid. The quota counted bytes, which allowed
4 million batches, and each slot sorted them all under the order book's lock.

**Fix.** Selection checks validity first, so an invalid certificate's batches leave with the next base block, and it sorts only
orderable batches. A peer's certificates are refused while it has 32,768 unordered batches, counted separately for what it uploaded
and what it forwarded. That also bounds valid certificates and copies with reordered signatures. Certificates in the leader's slots
keep only the byte quota: one that was refused there would look unordered later, and accuse a correct leader.

**Test.** `the_unordered_batches_of_each_source_are_bounded`, which held 202,752 batches with the bound disabled. The order of the
checks has no test of its own.

**Case.** The tester's `6-unsigned-certificates-stall-sequencers.mjs` exits 0: 0.25 to 0.31 s for a transfer, and no epoch change. Each
sequencer still held 230 MiB, which the byte quota allows. On 8b6a3d3 it exits 1 on the same cores, with 2.6 to 8.5 s and 13 epoch changes.

**Cost.** Sequencers that do not lead now also verify the certificates of deliveries that wait for finality. Not measured.
