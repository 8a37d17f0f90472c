# Commitments bind a log of releases, and the base layer keeps a balance for each chain

## Problem

Reviews of release 0.4.0 by a model found two faults with one cause: a commitment listed its chain's totals for every asset
that had ever crossed it, and nothing tied those totals to its outbox.

- **Cost.** With 150 rollups and 1,000 tokens at 12,000 tx/s, base blocks reached 3.8 to 6.6 MB, and p99 5.3 to 8.2 s.
- **Trust.** The verifiers of a rollup without funds could take value in flight between other chains, halt any chain with a
  forged payment of 2^128 − 1, and make an honest chain resend a call that nobody had sent.

## Options

The figures are from that review's prototypes, for one validator with 300 rollups and 5,000 tokens.

| Option | Log bytes per message | ms per block at 80,000 messages/s | New state per message | Confines a corrupt rollup |
|---|---|---|---|---|
| Only the totals that changed | not built | | none | No: the escrow stays network-wide |
| A counter for each queue and asset | 74 | 36 to 49 | 1.6 to 1.9 rows of 134 bytes, never deleted | Yes |
| **A log of releases** | 16 | 2.5 to 3.2 | none | Yes |

The log does not net a busy channel, and rollup nodes store its nodes. It adds no finality wait, because a release credits its
consumer in the block that commits the entry. The rules were model-checked on three chains, one of them corrupt.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Where a prover finds an entry's release | An index from entry to release, with its own pruning and snapshots | The entry holds the release's index. The leaf covers it and the id does not, so `resend` and clients compute ids as before |
| Which nodes of the log a rollup node keeps | All from the oldest open entry: one stalled queue would keep those of every other | The paths to retained entries. With 1 entry in 1,001 stalled, under 2% of the nodes stay |
| Balances across reorgs | A persistent ordered map took 26 ms per block in the prototype. A flat table with an undo log took 3 ms, but proposals and unfinalized blocks each need their own version | A radix tree whose versions share unchanged subtrees. A snapshot stores the differences between versions |
| Fitting a block in a report | A limit on declared gas, which would also limit local transactions | Execution counts releases, and stops at 32,768. The model checks this form |
| Where a verifier's report starts | The finalized commitment, which repeats each release for a whole finality wait | The commitment at the head. After a reorg the proposer chains the reports that it has, and verifiers' repeats get longer |
| A report with false releases | One report for each commitment: a signature covers only the commitment, so one liar could displace the correct report | The pool keeps each signer's, and checks a wrong one once |
| Totals for `supply` and `totalSupply` | A list beside the trie, which each block copies and hashes | Two trie keys for each asset |
| A void entry | An event | No receipt: only a corrupt peer makes one, and the channel's counter shows it |
| The format of a report during the migration | Recording each chain's first block under version 2 | Either format, until the chain's first new report or the closure. Nothing is confined before the closure anyway |

A channel record names its peer by id, and a release its consumer by index. A corrupt producer could therefore store a record
for chain A at chain B's index, and have A credit what settlement gave to B. Execution compares the index with its own.

Separating the leaf from the id broke the index of messages whose blocks are pruned, which took one for the other. Both are
plain hashes, so only a test with real processes noticed.

## What is not checked

Two corrupt rollups together are not
model-checked. The radix tree has not been timed by itself.
