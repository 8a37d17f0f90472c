# Response times of commands, RPC methods and explorer pages

## Method

`npm run time-tools` runs each command and loads each page in Chromium three times, and `npm run time-methods` calls each
of 40 kinds of read 30 times, on a verifier of the busiest rollup. Each column is one run on an otherwise idle 32-core
machine. The load is `lanvale.toml`, whose cross-rollup p99 stayed between 576 and 611 ms meanwhile, without the audit.
"Long history" adds 3 million earlier messages from that rollup and 500 proof queries/s, and the reads ask for its oldest
message. Longer histories and a cold disk were not timed through RPC.

Two earlier attempts gave nothing usable, because other processes took about 20 cores and the network fell behind.

## Results

Medians in ms. Commands include the start of the process and the verification of proofs.

| | New devnet | 30,000 tx/s | With long history |
|---|---|---|---|
| `send`, `deposit`, `withdraw` | 549, 549, 593 | 599, 607, 608 | 600, 638, 605 |
| `send --quote` | 18 | 15 | 16 |
| `balance`; of one chain and asset | 19; 17 | 32; 16 | 55; 19 |
| `status` by id, hash, wallet | 20, 24, 21 | 75, 101, 50 | 75, 96, 66 |
| `channels`, `supply` | 13, 16 | 30, 21 | 56, 51 |
| `relay --channel`, which waits for the open messages and their returns | 52 | 881 | 832 |
| `devnet` until ready; `audit` of 241 base blocks (once each) | 342; 76 | | |
| Explorer: front page | 139 | 196 | 178 |
| Explorer: search by id, hash, wallet | 129, 129, 135 | 140, 162, 156 | 202, 239, 216 |
| State, calls, fees, filters, node status | all reads 0.4 to 1.7 | 0.8 to 2.2 | 0.8 to 2.8 |
| One transaction, receipt or message status | | 0.9 to 2.3 | 1.3 to 4.6 |
| Proofs | | 0.9 to 4.3 | 0.6 to 3.0 |
| `eth_getLogs` over all blocks, for one topic | | 1.1 to 1.9 | 1.9 |
| `eth_getLogs` until it passes 10,000 logs | | 74 | 67, then 24 |
| The latest block: hashes, transactions, receipts | | 3.3, 14.6, 12.5 | 3.7, 14.0, 6.7 |
| The messages of a transaction (250 with the history) | | 2.1 | 12.0 |
| A wallet's page | | 2.7 | 237, then 6.4 |

## `balance`

It fetched 656 proofs for 41 chains and 16 assets. We first suspected the signature checks, but user time was under half
of the wall time. Overlapping chains instead of assets took it from about 410 to 270 ms at 3,000 tx/s.

`interlane_getBalancesProof` now proves all assets of a chain under one finality proof. A JSON-RPC batch would have needed
no new method, but carries and verifies that proof 16 times. Old and new programs alternately, against the same nodes at
30,000 tx/s: 257, 156, 178, 174 and 219 ms before, and 29, 30, 37, 32 and 29 ms after.

Reading the code showed a second cause, which was not timed. A client refuses a balance under an older header than one it
has verified, and a node kept an idle chain's proof for over a second, so the client retried until that expired. Balances
and counters are now proved under the node's newest header.

## A wallet's page

With the long history, 25 statuses of a wallet took 237 ms, but 250 of one transaction took 12 ms. So the cost was not in
the lookup. The wallet's newest blocks held thousands of messages. `quick_cache` divides its 64 MiB among eight shards and
silently refuses an item above one shard's capacity, so each status decoded such a block again. With one shard the page takes
6.4 ms ("then" in the table; one run each, with the same seed).

## Old proofs

`launch.toml` asks for a p99 of 10 ms and measured 20. Building a proof takes about 0.2 ms
([outbox-storage.md](outbox-storage.md)), and a copy with 500,000 old messages and 15% of the duration missed too. So the
length of the history was not the main cause. The node's own histogram put about half of the tail outside the node.

1. After each commitment, 20 times a second, the first query asked a validator for a finality proof, and the others waited
   for it. But the base feed has already delivered the record, the headers and a certificate. The node now assembles the
   proof from those, and asks only if the chain has not changed under a header that is new enough.
2. The runner sent its proof queries on the connection that carried 15,000 tx/s in batches. They now have their own.
   This changes the client, not the node.

| Seed | Before: p99 in ms; share over 2 ms in the node | After | Build of "after" |
|---|---|---|---|
| 901 | 12.7; 9.1% | 11.5; 6.1% | Both changes alone. Other processes took 1.7 cores |
| 901 | | 8.9; 4.8% | Also signature checks without rayon's bursts, and one batch for each base block |
| 905 | 15.4; 12.3% | 7.0; 1.8% | Also the other CPU savings: 14 cores instead of 19 |
| 908 | 13.2; 10.7% | 7.8; 2.0% | The same |

We expected the validator's round trip to be most of it, which was wrong: the two changes gained about 1 ms. The tail
follows the machine's CPU use, so we attribute the rest to threads that wait for a core.
