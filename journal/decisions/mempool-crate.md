# One crate owns a pending transaction

## Problem

A model's design review found that a transaction had no owner between its admission and its finality. The driver held its pool, the RPC methods polled that pool to
maintain the pool's log, and the pool's modules imported the driver in cycles. 20 bug entries concerned the pool and its log, 7 of them follow-ups of an earlier fix.
Two paths also read accounts under the pool's lock, which I/O threads take, and the state was about to move to the disk.

## Decision

`crates/rollup/mempool` has admission, the pool, its log, submission and forwarding. The driver pushes executed and finalized blocks into it, and implements two read-only
traits. So a test can script a node in 100 lines (`test_node.rs`), where it needed a simulated cluster of 11 hosts.

| Question | Options | Choice |
|---|---|---|
| How does it learn the chain's progress? | A channel of events, with a copy of readiness and load; or calls plus traits | Calls plus traits. Readiness depends on the time of the question, and a copy would be one more state that can be stale |
| Where do timers get accounts? | From executed blocks; or by a read outside the lock | A read: take the due timers, read their accounts together, and fire those that are still current. Blocks do not have the accounts that a rollback or a snapshot changes |
| Where do the checks of equal payments go? | Into the crate; or stay with the RPC methods | They stay, because they depend on a connection's earlier requests. The log stores one fact for them ([PAY-49](../bugs/PAY-49-latest-nonce.md)) |

The move changed no behaviour, and its speed was not measured. One test was rewritten for the scripted node, and now waits out its hour in simulated time.

## The log's cleanup

Once a second the log asked the pool about each of its transactions, with two locks for each, while writes waited. A backlog has 600,000 of them. A cleanup now reads
32,768 in a step, 512 under one lock, with 100 ms between steps. Its own gain was not measured.

## Not done

The review also proposed to hash a transaction only once, to let batchers grant credit, and to slice items out of a batch's bytes.
