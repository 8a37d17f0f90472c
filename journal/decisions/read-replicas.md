# Read replicas

## Problem

A wallet's requests cost several times the CPU of executing its payment, and only registered nodes could answer them. So RPC capacity grew only by a
change of the registry, and an operator with an unregistered key served nothing while it reported ready.

## Options

Only the last was built, so the others have reasons and no numbers.

| Option | Verdict |
|---|---|
| A caching proxy in front of operators | Verifies nothing, and nonces and receipts differ for each wallet |
| Followers apply an upstream's state changes, and check the root | Saves execution, but needs a second way to build states and receipts, and has no pending state for admission |
| Every replica is an unregistered operator that follows the network | Each costs validators, sequencers and storage nodes as much as an operator does. Kept for the roots of a tree |
| A protocol of its own between replicas | A second client for feeds, replays, snapshots and proofs, each with its own checks |
| **An operator's code, with every request routed to one upstream** | Built. A rollup node already checks each answer by its content, not by its sender |

## What routing changes

| An operator relies on | With one untrusted upstream |
|---|---|
| f+1 validators, to know that it is at the head | An upstream could replay old blocks at their real pace. So this is the one node that compares block time with its wall clock |
| Another batcher, if one drops its transactions | Timeouts of forwarded transactions move it to the next upstream |
| Asking each of four nodes in turn | Each level of a tree would multiply failed attempts by four, so batches, snapshots and chain queries go to each distinct route once |
| Snapshots from the chain's nodes | They refuse strangers, because each is a scan of the state. A root reads the storage group's snapshot, and replicas make them for each other, two at a time per chain |
| A batcher that knows its key | A root submits to the operator, which admits the transactions again. So each level of a tree checks each forwarded signature once more |

A replica that feeds others keeps 64 MiB of recent base blocks and 256 MiB of batches. It fetches older blocks in aligned pages of 128, so that followers that
replay from different heights share them. Equal calls share one answer.

A verifier without a chain still reports ready. Replacing a key starts the new verifier first, and its readiness is the signal to submit the change.

## Scaling

`read-replicas.toml` with a rate that rises sixfold in 40 s, one run each, without the audit. Each replica had one core of a 32-core AMD EPYC machine, and the network and the
wallets had 20 others. Builds ran beside them at a lower priority. The capacity is the last second before the first whose cross-rollup p99 exceeds 1 s.

| Replicas | Rollups of each | Payments/s | Share of linear |
|---|---|---|---|
| 1 | 12 | 2,500 | |
| 4 | 3 | 10,000 | 99%. After two seconds at 1.1 s they recovered, and served 13,250, where the ramp ended |
| 12 | 1 | 29,200 | 97% |
| 12 | 12 | 13,500 | 45% |

Replicas of all rollups cannot scale linearly, because each executes every payment. The first and last row imply about 45 µs to execute a payment and 350 µs to serve it.
A replica with fewer rollups also makes fewer blocks, which favours the middle rows. So the runner's `--replica` can name one rollup. Separate machines were not measured.
