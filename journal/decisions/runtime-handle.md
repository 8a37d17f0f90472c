# One runtime handle for production and simulation

## Problem

The services must run unchanged on real sockets and disks and in a seeded simulation. The simulation has to crash one
node, lose only that node's unsynced writes, and restart it while the others go on. The consensus library runs only on
commonware's runtime traits.

## Options

None of the first three was built; they were judged from the libraries' sources.

| Option | Why not |
|---|---|
| Make every service generic over commonware's `Clock + Spawner + Storage + Network` | A type parameter on every struct, and each service compiled twice. Its storage is blobs, not an ordered map, so fjall would need a second abstraction anyway. Its deterministic runner discards unsynced writes only when the whole runtime stops, not for one node |
| Pure state machines, with a hand-written event loop per role | The most testable, but every fetch with a retry becomes explicit states. We keep this form for the protocol rules only |
| tokio with a paused clock | Consensus would need a third runtime, and tokio does not vary the task order by seed |
| **A concrete `Runtime` that holds an enum** | Chosen. A timer or a spawned future is boxed, and each call has one branch |

The simulated side uses commonware's deterministic executor for scheduling and time, so consensus runs in it too. Links
and disks are our own. A process is a supervisor task, and killing it aborts the tree below it.

## Details that mattered

- The executor advances its clock by one cycle after every scheduling round, 1 ms by default. A payment crosses dozens
  of channels, so that default would add tens of virtual milliseconds and distort every timeout. We use 10 µs.
- The executor asserts that no context outlives it, and services have reference cycles (a handler holds its service,
  which holds the network). So the process owns the only context and drops it when its supervisor is dropped.
- A test can still hold a handle of a killed process. The disk is therefore copied at the kill, and the old handle writes
  to a copy that nobody reads.
- Compute and disk jobs complete after a random virtual delay. Run inline, they would never finish out of order.
- fjall stamps a whole batch with one sequence number, so `Store::commit` keeps only the last write to each key. One
  test runs the same random batches on fjall, the simulated store and a `BTreeMap`.
- Bulk data goes to append-only segment files, which retention deletes whole. fjall has no range deletion, and an LSM
  tree rewrites each byte several times.

## What went wrong

- I assumed that all of `tokio::sync` is deterministic. `watch` spreads its waiters over several lists by a thread-local
  random number, so several waiters wake in an order that the seed does not fix. Such code uses `Notify`.
- I assumed that a fjall iterator reads one version of the store. It does not; see [retention.md](retention.md).
- fjall does not create a database atomically. A node that was killed in its first 100 ms could never start again. The
  store is now created under another name and renamed, and a test kills a real process at 40 points of that creation.
- A fixed 64 MiB block cache made fjall warn at every start on 32 cores: the cache is sharded by core count, and a shard
  below 1 MB cannot hold a filter block. The size now follows the core count.

## Not modelled

CPU time, bandwidth, disk latency, and a paused process (a partition stands in for it). The consensus journal lives in
the library's simulated storage, so a simulated power loss does not drop its unsynced writes.
