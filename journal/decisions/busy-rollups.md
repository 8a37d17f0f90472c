# The log with 400 busy rollups

## Problem

The [first attempt](scaling-out.md) at 1,000,000 tx/s failed in the log: a validator needed 62 ms to build and 44 ms to verify a
50 ms block, and the leader sent 117 MB/s.

## Method

These costs follow busy rollups and nodes, not transactions, so one 32-core machine reproduces them. It ran 400 equally busy
rollups at 4,000 tx/s, 70% cross-rollup, with 200 ms blocks and one batch for each, on about 300 processes: 72 sequencers, 96
storage nodes, 99 verifiers, 12 operators and 16 relayers. The runner was patched for those counts, data was in memory, and the
runs were not audited. Figures are means over 3.5 s. The nodes took about 19 cores in bursts, so wall times are noisy.

## Roofline

Estimates for each base block and validator:

| Resource | Amount | Floor |
|---|---|---|
| Signatures | 216 of storage nodes; 67 to 800 attestations, depending on how many rollups share one | 15 to 55 ms singly, none of it necessarily in the round |
| Hashing | A 0.55 MB body, and 1.1 ms for the tree of chains | 2 ms |
| Sent bytes | 2 MB of feeds, and 1.6 MB more as the proposer | 33 to 72 ms at 110 to 50 MB/s |

So signatures explain the failure, but the links rule out 50 ms blocks whatever the CPU does. Most of a block is the totals of
each commitment, which are part of its hash. We aimed for 200 ms blocks with a wide margin.

## Validators

Three runs of each row in rotation. The last five rows are one program, with one change switched off.

| Variant | Build (ms) | Verify (ms) | Attestations/s | Block interval (ms) | Cross-rollup p99 (ms) |
|---|---|---|---|---|---|
| `ca4328a` | 78, 51, 37 | 41, 58, 33 | | 295, 226, 224 | 4,579, 3,692, 2,965 |
| **All changes** | 18, 9, 13 | 12, 9, 11 | 1,941, 1,682, 1,651 | 201, 200, 199 | 2,665, 2,612, 2,585 |
| No checks on arrival | 32, 27, 34 | 21, 18, 26 | | 201, 200, 200 | 2,425, 2,429, 2,768 |
| No batch verification | 9, 9, 24 | 12, 9, 14 | | 200, 200, 200 | 4,349, 2,403, 2,545 |
| Verifiers sign every 2 ms | 16, 8, 13 | 13, 11, 12 | 2,979, 2,577, 3,174 | 212, 200, 200 | 2,778, 2,573, 2,528 |
| No shared feed | 8, 8, 13 | 7, 8, 11 | | 204, 200, 210 | 2,608, 2,421, 2,725 |

- **Checks on arrival** are the one change that shows in the round. Attestations had been checked only on selection, because most
  used to be superseded. With one batch for each base block, two of three are used.
- **Batch verification** is below the noise here. Alone on one core, a signature takes 50 to 62 µs singly, 26 to 31 in a batch
  of 16, and 19 to 27 in one of 128. That is about 0.08 cores of a validator at this size.
- **The signing interval** is 200 µs for each verifier of the network, and at least 2 ms. It cut attestations by 40%, and bounds
  them at about 5,000 a second at any size. With 99 verifiers a commitment waits up to 20 ms for it, and with 24 up to 5 ms.
- **The shared feed** is below the noise too. Encoding all 400 records takes 0.55 ms, and was repeated for each of about ten
  relayers and leaders of a validator.

With 100 ms blocks at 6,000 tx/s, the mean interval fell from 274 to 138 ms (one run each), so this machine does not hold them.

On VMs the remaining pauses were [the log's block cache](log-storage.md#large-blocks) and
[split votes](planned-restarts.md#validators). Data in memory had hidden the first.

## Sequencers

A sequencer that never leads needs to know which of its own batches are ordered, and forwards their rollups' input. It now gets
the slot's header, the entries that it may have uploaded, and those rollups' input. Nothing proves that part, so sequencers that
vote still get whole slots. One of 0.2.0 ignores the new method, sees a gap, and asks for the whole slot, so no version is negotiated.

| The runs above | `ca4328a` | Now |
|---|---|---|
| Leader: slots sent to sequencers (MB/s) | 47, 50 | 3.3, 3.4, 3.3 |
| Batcher: cores | 0.09, 0.11, 0.10 | 0.05, 0.04, 0.05 |
| Batcher: received (MB/s) | 0.83, 0.97, 0.92 | 0.24, 0.24, 0.24 |

Choosing the recipient by who first sent the certificate would be exact most of the time. But leaders pass overdue certificates
on, and the uploader would then count its batch as backlog until it expired.

## Relayers

Each relayer samples every channel of the network, to find shards whose relayer and backup have both failed. With 160,000
channels nearly every message changes a record of its own, so the sample followed the network's total, and its bursts caused
timeouts. Its interval now doubles with the number of records, from 16,384.

Sixteen relayers, 15,000 payments/s between 400 rollups, finality depth 1 (a sample every 4.8 s), means over 9.6 s:

| | Cores | Received (MB/s) | Cross-rollup p99 (ms) |
|---|---|---|---|
| Fixed interval | 0.35, 0.33, 0.30 | 8.3, 8.0, 7.3 | 1,858, 2,123, 1,703 |
| Growing interval | 0.14, 0.13, 0.14 | 3.8, 3.8, 3.8 | 1,354, 1,318, 1,293 |

The second row is the cost between samples, which still come, 4 to 16 times less often. That program also had the changes for
[restarts](planned-restarts.md). My first comparison showed no difference, because its 3.5 s held no sample of either program.
The price: with 160,000 channels, a shard whose relayer and backup are both dead can wait 16 times as long.

## Not done

| Idea | Estimate |
|---|---|
| Compress blocks between validators | A third fewer bytes for the proposer, but it needs a negotiated method |
| Hash the tree of chains once for all changed leaves | Under 1 ms of a 10 ms build |
| Batch verification in the leader | 0.04 cores of one process |

A relayer still receives one hash for most changed channels of other shards, and every changed chain record.
