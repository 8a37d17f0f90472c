# SEC-25: a leader stopped ordering, and was not voted out

**Partly fixed.** A leader can still fill one rollup's cap with real batches.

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

**Open.** A leader that really orders its own certified batches, again and again, keeps a cap full. Other batches then never count
as waiting. `a_leader_that_fills_a_cap_with_its_own_batches_is_replaced` shows it in simulation, and is expected to fail. A fix must
compare the service that the leader gives with fair queuing, although sequencers see certificates in different orders and a lying
batcher can choose those orders. A bound on the work ordered while a voter's own oldest batch waits looks possible. It was not tried,
for lack of time.
