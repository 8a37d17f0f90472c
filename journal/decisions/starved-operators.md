# Refusing transactions does not yet rescue a starved operator's clients

## Problem

On 24 machines, rollups whose operator was short of CPU had a p99 of 1.0 to 2.4 s, where one whose machine lost power cost 1.2 s.
`starved-operator.toml` reproduces that on one machine. Under the reference load, the busiest operator gets a third of the CPU that it
has just been using (0.8 of 2.5 cores) for 20 s, and is later dead for 20 s. The aim is that the first p99 is no worse than the second. **It is not met.**

## Where the time goes

Nearly all of the damage is in the first three seconds. In the rest of the fault, each second's p99 is 630 to 770 ms.

| Time into the fault | Admission, mean ms | Execution, mean ms | Transactions in its pools |
|---|---|---|---|
| 0 to 1 s | 755 | no block finished | 5,391 |
| 1 to 3 s | 1,672 | 1,280 | 8,027 |
| 3 to 10 s | 1,201 | 3,389 | 15,430 |

The slowest payments take the client's retry interval of 2 s plus about 0.3 s, and a busy sender's later nonces wait for them. A p99
over 20 s allows about 0.3 s of this operator's traffic to be late, so a fix must act within that time and strand nothing.

## What was tried

Commit `e118eef` has the design and its simulation tests, and the next commit reverts it. [An earlier entry](slow-nodes.md) objected that all of
a rollup's nodes could declare themselves unready at once. A commitment to a block that the operator has not executed avoids that: a
threshold of verifiers is then ahead. After 100 ms of such lag, above 1,000 tx/s and unless commitments were late or a pool had a backlog,
the operator refused new and queued transactions as not ready, for 4 to 64 s. Its send window then ignored its own lag.

Each row is one run of one build without LTO, with a new seed, on 32 AMD EPYC vCPUs of which the hypervisor withheld 3.5 to 5.7. That
noise shows in the third column.

| Variant | Cross-rollup p99, starved (ms) | Dead | Retries | Refusals started |
|---|---|---|---|---|
| Switched off | 2,206 | 595 | 3,383 | |
| Lag of 100 ms | 2,522 | 943 | 17,564 | Never |
| Lag of 100 ms, audited | 2,037 | 1,347 | 833 | Once |
| Lag of 50 ms | 2,442 | 889 | 14,146 | Once |

In `flood.toml` it also started on an operator that was not flooded. A refusal breaks a client that has only one URL, so without a gain it was not kept.

## Wrong guesses

- The simulation passed: at most 0.3 s of traffic was admitted, and all of it was final 0.5 s after the load. But it only delays jobs. A quota also stops the
  threads that read the base feed, answer clients and call the batcher.
- The evidence does not always come. In one run the refusals never started. Either the starved feed showed no commitment in time, or
  the backlog that starvation itself causes was taken for an overload. The run does not tell which.
- Refusing early is not enough. In the best run admission had stopped within the first second, and 833 operations still needed the client's retry.

## Next

The cause of those retries is not established. The first suspect is a transaction that the operator has acknowledged behind a nonce gap: its
predecessor then executes through a verifier, and only the operator's own execution, seconds late, releases it. The second is the
batcher call's timeout of 300 ms, after which the node sends its whole pool again. A node that gives up its clients should first hand
everything that it has acknowledged to a verifier, as a read replica does, and pause execution until it has. Forwarding all later transactions too
would serve clients with one URL, which no refusal can.

That was [built, and did not change this workload's result](offloading.md).
