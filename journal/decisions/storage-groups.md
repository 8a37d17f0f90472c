# Small storage groups with their own keys

## Problem

A topology without `storage` nodes made all validators one storage group, and a batch goes to every member of its group. A model's study of `639ee01` measured a batcher's uploads at light load:
59 kB a block with 4 validators, and 570 with 40. At the reference load of 7.6 MB/s that is 304 MB/s. A certificate also grows by 66 bytes for each signer, and goes to every validator, so a sequencer's slots
grew from 8 to 265 kB a block. Separate storage nodes avoided that, but formed groups of four, so that two of 40 members could stop a rollup's uploads.

## The default

The uploads are computed, at 7.6 MB/s for each member of the group.

| Option | Uploads with 40 members | Members that may fail | Verdict |
|---|---|---|---|
| All validators | 304 MB/s | 13 | The problem |
| Groups of four | 30 MB/s | 1 | Kept below seven validators, which tolerate no more themselves |
| **Groups of seven** | 53 MB/s | 2 | Chosen. With at most two nodes in a region, it survives one of four regions |
| The validators' keys, divided into groups of seven | 53 MB/s | 2 | Every old topology would keep working. But a leaked key counts in two groups, and each replacement of a validator waits for the rule of its storage group: 45 s a step in `replace-validators.sh`, against 8 |
| An implied storage node beside each validator | 53 MB/s | 2 | `hosts` keeps its effect after the genesis, so the hosts of a running network would need keys and ports that nobody has made |

So a production genesis refuses more than seven validators without storage nodes. Up to seven are a small group already, and a devnet saves four processes that way.
The price is trust: three colluding members of a group of seven can withhold a batch, where it took 14 of 40. They can stop a rollup, but not make it wrong.

A local network has one group, because every group adds certificates. Three batchers and five groups of seven could put 15 certificates of five signatures into a block, about 5 ms of checks for each validator
at the study's 1.74 ms for 27.

The division sorted nodes by member and then by zone. With one node for each member, the zone thus had no effect, and a group could lie in one region. Such nodes are now sorted by zone.

## Moving an existing network

A group changes in place, by so few nodes that each certified batch keeps a correct holder ([membership-rules.md](membership-rules.md#storage)). I had read that as one node in four for each change, which
would be many weeks of notice for 40 validators. But the rule compares the old quorum with the *new* f, so a shrinking group can drop about half of its nodes at once. `change move-storage` searches the
shortest sequence in which no member holds too many keys, since a member's old and new keys are in the group together for a while.

| From | To | Changes |
|---|---|---|
| 4 validators | 4 storage nodes on their hosts | 2, through a group of 8 |
| 7 | 7 | 2 |
| 40 | 7 | 3 |
| 100 | 7 | 4 |

My guesses for the test were 3, 3, 5 and 6. A separate enumeration of the rule gave the figures above. A test moves four validators' batches on real processes while payments flow, and then audits from the genesis.
The larger moves ran only against the rule.

**The number of groups stays fixed.** A second group needs a rollup to change its group. Validators check every batch against the rollup's one index, and repair, snapshots, replays and the audit find old batches by it, so
each of them would need the history of that index. One group is enough for the target: in the run of a million transactions a second, each of eight groups carried 125,000 tx/s. At the peak of 120,000, a node receives 30 MB/s (computed).

## Five of seven verifiers

They needed no change, but had no test. With seven verifiers and seven storage nodes as processes, payments on all channels continue after two of each are killed. With a third dead verifier nothing is committed, and the waiting payment executes once one returns.
