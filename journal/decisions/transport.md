# Transport between nodes

## Problem

Nodes exchange votes of a few hundred bytes and uploads of up to 4 MiB, often with the same peer. Anyone must be able to
relay or audit without a registered key. A lost message must be noticed.

## Options

| Option | Judgement |
|---|---|
| `commonware-p2p` | Admits only registered keys, and drops messages silently when a queue is full. Every service would need its own acknowledgements. Not built |
| QUIC or gRPC | Streams and flow control for free, but their timers and tasks do not run under our deterministic executor. Not built |
| One TCP connection per peer and method | No multiplexing code. But a rarely used method, such as a vote against the leader, pays a handshake of 2.5 round trips exactly when it is urgent. Not built |
| **One connection per peer, with `commonware-stream`'s handshake and encryption, and our own framing** | Chosen |

Each method has a queue, and the writer takes 64 KiB from each in turn. A subscription has a credit window, so a reader
that stops pauses only its own publisher. The transport never retries: a failed connection ends its calls and
subscriptions, and each service resumes from its own cursor, which it needs after a restart anyway.

The handshake is given a constant clock. The library rejects handshakes whose timestamp is off, which would cut a node
with a wrong clock out of the network, although the protocol tolerates one. Freshness comes from the ephemeral keys.

## Wrong guess: interleaving is enough

I expected round-robin chunks to keep a small call fast beside a bulk transfer, and a simulated test agreed. On real
sockets it did not hold. `crates/network/examples/transport_speed.rs` times a 200-byte call while four 4 MiB calls are
always in flight on the same connection. There were two causes.

1. Reading and writing share a task. The direction with the bulk data was always ready, so the other waited until tokio
   forced a yield. Now each direction yields after a full record.
2. On a slow link the bulk data waits in the kernel's send buffer, where nothing can overtake it. `TCP_NOTSENT_LOWAT`
   keeps all but 128 KiB of it in our queues.

Round trip of the small call, p50 in ms, three runs of each version:

| Version | Loopback, busy 8-core VM, alternating | Loopback shaped to 1 Gbit/s, busy 32-core machine, side by side |
|---|---|---|
| In the bulk calls' own queue (no interleaving) | 29.1, 30.6, 26.9 | not measured |
| Interleaved | 15.8, 15.9, 15.8 | 26.2, 26.3, 26.2 |
| + yield between the directions | 1.25, 1.28, 0.99 | 26.2, 26.2, 26.2 |
| + `TCP_NOTSENT_LOWAT` | 0.91, 1.07, 0.96 | 7.3, 7.3, 7.3 |

Each fix helps in only one of the two settings, so either benchmark alone would have missed one. Bulk throughput was 650
to 740 MB/s in every version, or the full 125 MB/s of the shaped link. An idle round trip takes about 40 µs.

## Limits

Peers outside the registry share one quota of connections, requests and buffered bytes, so they cannot exclude a
registered node. They can exclude each other: someone who holds all 256 anonymous connections of every validator keeps
unregistered relayers and auditors off the peer ports. Those can still deliver through JSON-RPC. My first version
bounded buffers only per connection, which 256 connections would have multiplied into gigabytes.
