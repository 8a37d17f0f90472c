# A restart costs no timeout

## Problem

On VMs at 30,000 tx/s, each restart of a validator, sequencer or relayer raised the cross-rollup p99 from 634 ms to between 730
and 850 ms, and so did a sequencer's new key. In each case the peers waited for a timeout, although the kernel had already
told them that the process was gone.

## Options

| Option | Verdict |
|---|---|
| Shorter timeouts | They must cover the slowest healthy round, and a hypervisor alone pauses a VM for 125 ms |
| A hand-over at SIGTERM | Not built. It needs a shutdown procedure in each role, and does nothing for a crash. Simplex accepts votes only one view ahead, so a validator could not give up its later views |
| **React to the closed connection** | Built. A failed dial or mere silence does not count, so partitions behave as before |

## Results

The slowest of 100 payments in simulated time, in ms, for 16 moments of the event 13 ms apart
(`crates/rollup/tests/cluster/restarts.rs` keeps four of them). The floor is 500 ms plus up to one block.

| Event | Before | First change | After it | Second change | After both |
|---|---|---|---|---|---|
| Validator down for 700 ms | 850 to 859 | Skip its views at once | 553 to 558, once 853 | Wait 5 ms for its last messages | 553 to 558 |
| Leader down for 200 ms | 744 to 805 | Vote at once | 556 to 603 | | |
| Batcher down for 200 ms | 637 to 655 | | | Resend from the finalized count | 554 to 557 |
| Leading batcher down for 20 ms | 754 to 908 | Vote at once; rollup nodes see the exit | 644 to 807 | Relayers see it too, and resend | 553 to 604 |
| Preferred relayer exits | 790 to 840 | Its backup is told | 554 to 558 | | |
| A batcher's key is replaced | 686 to 792 | Leave at the first `NotFound` | 587 to 649 | Resend from the finalized count | 553 to 558 |
| The leader's key is replaced | 1,590 to 1,700 | Vote out the new key | 596 to 607 | | |

Real processes on one machine at 9,000 tx/s: four validator restarts in 8 s lost one base block, and the run's p99 was 563 ms.
[figures-many-machines.md](figures-many-machines.md#changes-under-load) has the figures on VMs.

## Validators

Simplex skips a leader that has been silent for longer than its certification timeout, 500 ms. Until then two of its views cost
200 ms each. The library takes no hint about connections, but it takes its clocks from our adapter. When a peer closes its
connection, the clock that judges inactivity is advanced by that timeout. All peers then count as inactive, which the library
treats as no information, and one view later only the missing one does. The voter's clock is advanced only if the current view
is that peer's. Time decides only when a node votes to nullify, so neither safety nor the [vote guard](validator-rejoin.md)
depends on it.

Advancing one clock for all actors was the first idea. It would end a healthy view, and with three validators left, one that
sees the close a view later than the others would hold up both. It would also expire every block fetch.

**Split votes.** With two votes for a proposal and two to nullify, the log waited for the whole certification timeout.

| Cause | Change | Longest block interval (ms) |
|---|---|---|
| A returning validator proposes while two peers still skip it | It ends its own views for the first 150 ms | 553 in 2 of 32 starts; now 64 in all |
| A proposal arrives just as its view times out | A node that has voted for it gives up on f+1 votes to nullify | 554; now under 300 |

300 starts over equal links never showed the first. It needs one peer that hears from the validator before the others do.

**The simulator lacked one delay.** Linux frees a process's memory before it closes the sockets, so on VMs peers saw the close
40 to 230 ms late. A node now shuts its connections down at SIGTERM. With small processes on one machine that changed nothing
(p99 564 against 563 ms).

## Sequencers

The leader signs its slot when a header arrives, so the next block usually holds that slot and the votes, and nothing is lost.

When the leader's key is replaced, the settlement rules give the epoch to the first sequencer, which can be the new key. No
batcher has sent it a certificate, so it ordered later nonces first, which were skipped. The rule is part of the block hash and
stays. Such a key now signs nothing, and the others vote against it, until it is in the finalized registry.

Faster failover exposed an older bug on VMs. A restarted leader cannot get the slots of its previous process, took their batches
for censored, and voted on every block until they expired. Two restarts within 15 s thus voted out a third, correct leader.
A sequencer now judges only batches that were cut after its start. The first regression test passed without the fix, because
transactions and deliveries had gone to different batchers; it takes one certificate that holds both.

A new batcher knows only a queue's finalized consumed count. Relayers resumed from the count at the head, so the batcher held
their ranges back as a gap until finality caught up.

## Relayers

Relayers have no connections to each other, so each subscribes to the first sequencer, which reports when the last subscription
with the previous index ends. Anyone can claim an index. That only hides an exit, after which the timeouts apply, or invents
one for an index that is not connected. A false report makes one relayer submit duplicates for 30 s.

## Limits

- A machine that loses power closes nothing, and costs the timeouts as before.
- So does a second exit of one validator within 10 s, and a relayer's exit while the first sequencer is down.
- A relayer that has left a restarting operator stays with the verifier that it moved to.
- The clocks rely on the library's actor names and its leader order. `a_validator_restarts` exercises both.
