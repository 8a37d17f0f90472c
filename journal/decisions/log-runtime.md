# Consensus runs on the node's own runtime and network

## Problem

Commonware's simplex and marshal are generic over a runtime (clock, tasks, blobs) and a peer-to-peer layer. Every other
service uses our `Runtime` and `Network`. The simulation has to crash a validator, lose its unsynced writes, restore an
old copy of its disk and partition it, and consensus must see each of those faults.

## Options

| Option | For | Against |
|---|---|---|
| The library's tokio runtime and `p2p::lookup` in production; its deterministic runtime and simulated network in tests | No adapter code | A second thread pool and a second port. Its runtime calls `syncfs` on the whole file system at start. The engine is compiled twice. Our simulated partitions and disk images do not reach it, so "old disk" cannot be tested |
| Implement the library's traits on our handles | One instantiation, one port, one fault model. We control how blobs are stored | About 550 lines of adapters, and we must keep the library's durability contract ourselves |

We built only the second; the first was judged from the library's source. It turned out to be possible because
`Handle::from_future` and `Registered::detached` are public. Two later changes depended on it: the write-ahead log
([log-storage.md](log-storage.md)), and pausing on a full disk. Before that pause, the test that fills a disk ended in
the library's panic `failed to persist verified`.

What we gave up: the library's own metrics, and its supervision tree. No production path of simplex, marshal, the
resolver or the broadcast engine aborts a task, and a node stops only by exiting.

## Smaller decisions

- **Entries are pulled by index.** Marshal pushes a block only after it has synced its archive, and then wants an
  acknowledgement that costs another sync. A finalization already means that a quorum has the block on disk, so the
  validator reads it as soon as marshal has buffered it, and acknowledgements go out in batches of 16. The validator's
  state is a snapshot every 256 blocks plus a replay.
- **The certificate has our own encoding**, in `primitives`. Followers, the client and the TypeScript package verify three
  Ed25519 signatures without the consensus crate, whose first build took 95 s. A test checks our verifier against
  certificates that the library produced.
- **Decoding a block checks its body hash.** The consensus digest is the header's hash, and the library caches blocks by
  digest. Without the check, a faulty validator could fill the cache with the right header and a wrong body.
- **A timestamp too far ahead is a "no", not a wait.** The library advises staying pending. That would cost the
  certification timeout (500 ms) in every view of a validator with a fast clock. With inline verification a "no" only
  becomes a vote to skip the view, and a block that a quorum accepts is still followed.
- **A proposal that the validator cannot judge gets no answer.** Tests logged an occasional "proposal failed verification"
  although no proposal was invalid. A validator also answered "no" while it was catching up, or when it had already committed
  a later block, and so voted to skip a valid view. The simulation's tests logged the warning 4 times before, and not since.
