# A validator with a lost or old disk never votes twice

## Problem

Simplex syncs each vote to a journal and trusts that journal at start. With an empty or restored data directory it signs
a second, different vote in an open view, and four validators tolerate only one such fault. But when all validators
lose power together, they must all vote again at once, because no other node can advance the log for them. So a
starting node has to tell "my journal is current" from "my journal is intact but old".

## Options for the mark beside the key

These were compared by reasoning; only the last two were built.

| Option | Verdict |
|---|---|
| A marker file in the data directory | A restored backup has the marker too |
| A lease: "I may have voted up to view v + 64", synced rarely | A current journal never reaches the lease, so a restart of all validators waits forever |
| The highest view voted in | Too coarse. A copy taken between the notarize and the finalize vote of one view reaches it, and the node then votes to nullify that view |
| The last vote, synced in parallel with the journal | After a power loss the mark can be ahead of an intact journal, on all nodes at once |
| The last vote, synced after the journal | Exact, but it adds three syncs to the five on each block's path |
| The last 8 votes, written before each is sent, synced every 500 ms | Chosen first, for its one `pwrite` a vote. We knew that a power loss followed by the restoration of a copy from the 500 ms before it was unsafe, and thought it too unlikely. Simulation seed 1031215 did just that, and the validator voted twice |
| **The last 8 votes, synced after the journal and before each is sent** | Chosen. Three more syncs a block, each an overwrite of one sector |

The journal is current if each marked vote is in it, or lies at or below a finalization in it. It takes several votes,
because nullify votes are resent, so the vote sent last need not be the one journaled last. A power loss can only make the
mark older, so an intact journal always passes.

Otherwise the node asks 2f+1 of the others for their highest certificate. Answers are verified certificates, so a liar
cannot push the threshold out of reach; the transport's fresh session keys stand in for a challenge. The node follows
the log without a voter, and starts simplex from the first finalization at least 4 views higher. A leader can vote two
views above its own highest certificate, and an honest signer of that certificate can be two further behind.

The margin was derived again from simplex's source. A node votes in its current view, or as the next leader in one view
more, so a vote in view v implies a certificate for v-2. That certificate has 2f other signers, of which f+1 are among
the 2f+1 that answer, and one of those is correct. It voted in v-2, so it holds a certificate for v-4.

## A mark that is restored too

A snapshot of a virtual machine holds both directories, so the most usual kind of backup defeated the mark.

| Option | Verdict |
|---|---|
| Always rejoin if the peers are ahead | A node that was merely down looks the same. If another one dies before it returns, the log halts with one fault |
| Compare the inode or change time of the mark | A block-level snapshot keeps both |
| **Peers keep each validator's last 8 votes, and it asks 2f of them at its start** | Built. A vote is signed, so a liar cannot hold the node back, and the log needs 2f peers anyway. It costs one round trip per start |

Each returned vote must be in the journal, like those of the mark. A peer of the previous release refuses the method,
which counts as no votes.

## More than f lost journals

Two of four with empty disks wait for a finalization that needs one of them. Resuming by itself would be unsafe: a
lying survivor can hide the newest finalization. So it takes an operator's file, which applies to one start.

If all survivors are correct and there are f+1, every quorum has one. A finalize vote needs the view's notarization,
so no view above the survivors' highest certificate H is final. The node votes freely above H. Simplex can start only at
a finalization, and H can be a notarization, so it starts from the genesis and its votes up to H are dropped on their
way out. They still count in its own certificates, but only together with those of all survivors. The test wipes two
replicas 40 times, at points 200 µs apart in a view, and loses no committed entry.

## What remains unsafe

In each case the validator counts as the one Byzantine node for a few views.

- Restoring both directories while the peers that received the later votes restart too, or do not answer.
- Losing both directories before the network's first certificate.

And one cost: a new network of four starts only when all four are up.

## Joining after pruning

A header does not commit to the whole settlement state, so a snapshot cannot be checked against one. All validators
snapshot the same finalized heights (multiples of 256) into identical bytes, and the joining node takes one whose hash
f+1 of them list. It takes the oldest usable one, not the newest; otherwise replacing the validators in turn would erase
the history that rollups need for a rebuild. While f+1 peers have not pruned, it replays from the genesis instead.

## Evidence

The tests of `crates/log` check every vote that leaves a replica against all its earlier ones. 200 seeds of 8 random
kills, power losses, wipes and restored copies on lossy links gave no conflict, and 30 power losses of all four
replicas, 200 µs apart across one round, lost no committed entry.

With the journal check disabled, three of the six tests fail, two of them on a real pair of conflicting votes.

## Suppressed votes in a validator's own certificates

A review noticed again that a forced validator's votes up to H, which it does not send, count in the certificates that it builds. That is real: in `suppressed_votes.rs`, such a validator completes a nullification with two survivors, and has sent no vote in that view.

It is safe under the forced rejoin's own condition, that every survivor is correct:

1. Each forced validator's H is at least the highest final view, so none of them sends a new vote in a view that is final, or in an earlier one.
2. No validator takes votes out of a certificate. So a new certificate in such a view has at most one suppressed vote, its builder's.
3. It shares at least f+1 signers with any old certificate, and at least two. One of those is a survivor, whose journal keeps it from signing both sides of a conflict.

The second test finalizes a view at one survivor, which then stays silent, and forces two validators beside a third that voted to nullify it. No nullification forms, and the entry survives. With the suppression removed, all three send a nullification of the final view, and both tests fail.

It was not removed. The library gives a vote to its tally before any hook of ours, and the first test's log resumes only through that certificate.
The cost: the builder counts as one faulty validator in those views. So f lying survivors can fork the log even if a correct one has told the truth. A third test, which is expected to fail (KNOWN-15), gets a nullification of a final view with one liar among four. The manual promised more, and now requires that all survivors are correct.
