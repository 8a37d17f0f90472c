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
