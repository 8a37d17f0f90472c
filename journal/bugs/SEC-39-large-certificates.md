# SEC-39: one sequencer's large certificates filled every slot

Found by a model tester of the fixes (lying nodes).

**How it showed.** A sequencer that did not lead shared two certificates of 2,048 empty batches, each with 32 orders of its signatures. Each base block made one more batch
orderable. Transfers on other rollups took up to 20 s, and the log grew by 17 MB/s.

**Cause.** A slot's entry carries its whole certificate, here 128 KiB, for a single batch. Each order of the signatures counted as a new certificate, and the leader filled slots in order of arrival.

**Fix.**

- The pool has one certificate for each manifest. Other signatures replace it only if it is invalid.
- Sequencers refuse a manifest with more than 8 values of `min_anchor`, and split their own uploads to fit.
- When the entries exceed a slot, each uploader gets an equal share of it.

A limit on each uploader's bytes was rejected. Sequencers can attribute a certificate differently, so a liar could make the others vote against a leader that applies it.

**Tests.** `neither_many_anchors_nor_other_signatures_repeat_a_certificate_in_slots` and `the_backlog_of_one_uploader_leaves_room_in_a_slot_for_another`. The tester's script passes: 48 transfers took 242 to 300 ms.

**Cost.** An upload of `8b6a3d3` that waits for more than 8 heights is not ordered, and is submitted again. A liar can still repeat a certificate by waiting for room under
its chains' caps. That takes only its share of a slot, but it grows the log; it was not tried.
