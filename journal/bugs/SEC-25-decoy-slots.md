# SEC-25: a leader stopped ordering, and was not voted out

**Found by** a model tester of the core of 8b6a3d3. The leader posted empty slots, and showed its peers an unsigned decoy of each
next slot that filled every cap. No transfer finalized in 30 s.

**Cause.** The censorship check counts only batches that fit beside the pending slots, and nothing required a pending slot ever to
reach the base layer.

**Fix.** The watchdog remembers each nonempty pending slot by its hash until the base layer's chain holds it. It votes after
`max_anchor_lag` blocks, when that slot can no longer be included, but after at least one and at most eight censorship timeouts.
Checking a slot's signatures would not do, because a decoy can hold real certificates. A vote after one censorship timeout would
accuse correct leaders whenever the validators have a backlog.

**Test.** `a_leader_whose_shared_slots_never_reach_the_base_layer_is_replaced` fails with the check disabled. Its first three versions
passed without the fix; it began to fail once the leader's real process no longer answered requests for slots.

**Case.** The tester's `1-leader-censors-with-decoy-slots.mjs` exits 0, with one epoch change.

**Cost.** Such a leader still delays ordering by 2.4 s each time that it leads.

## A leader that fills a cap with real batches

A leader that ordered its own certified batches, again and again, kept a cap full. Other batches then never counted as waiting.

**Fix.** Each voter keeps a deficit for every uploader that has an orderable batch: the chain's ordered work, less that uploader's
work times the number of possible flows. Fair queuing bounds it in any order of arrival. The voter sends the oldest batch to the leaders again, and votes
once the deficit exceeds two largest batches for each flow and has been positive for 16 censorship timeouts. A batch that is ordered twice
serves nobody, and a slot that the leader withholds counts as a full cap.

Bounding only the wait of the oldest batch was rejected: a leader could order one small batch in each period. Counting only a voter's own
batches was too, because a vote needs a majority, and the leaders of a large network batch nothing.

**Test.** `a_leader_that_fills_a_cap_with_its_own_batches_is_replaced`, which was expected to fail, passes. It was not run on real processes.

**Cost.** Such a leader delays one rollup by about 6 s each time that it leads. By reasoning, a lying batcher that fills a cap, and shows the leader
other certificates than the voters, can end a correct leader's epoch as often.
