# Log leaders rotate, and propose before their parent is certified

## Problem

A payment waits for ten base blocks, so the block interval sets the latency floor. With plain rotation a leader proposes
only after its parent's certificate, one round trip after the parent was sent. Over regions 80 ms apart, 50 ms blocks
became 82 ms blocks, which raises the floor from 500 to 820 ms.

## Options

1. **Rotation**, a new leader in every view.
2. **Stable leader**: terms of 100 views, running up to 4 views ahead of certificates.
3. **Rotation with a pipelined handoff**: the next leader proposes once it has itself voted for the parent.

Commit `dac239a` has all three behind an environment variable. `cargo run --release --example log_latency` measures 300
empty blocks at a follower, with four validators.

In simulation (virtual time, so one run each; every link has the stated round trip, the follower's too), in ms:

| Block time, round trip | Mean interval: rotation / stable / handoff | Longest gap: rotation / stable / handoff |
|---|---|---|
| 50, 0 | 50.0 / 50.0 / 50.0 | 52 / 52 / 52 |
| 50, 80 | **81.8** / 50.0 / 50.0 | 83 / 83 / 52 |
| 100, 80 | 100.0 / 100.0 / 100.0 | 102 / 102 / 102 |
| 100, 160 | **161.8** / 100.0 / 100.0 | 164 / 162 / 102 |
| 50, 0, one validator killed | 51.0 / 50.5 / 51.0 | 203 / 202 / 203 |
| 100, 80, one killed | 102.1 / 101.0 / 102.1 | 453 / 452 / 453 |
| 200, 160, one killed | 201.5 / 201.3 / 201.5 | 752 / 754 / 753 |

The time from a block's timestamp to the follower was two round trips plus 3 ms in every case: three hops of consensus
and one to the follower.

On real sockets and one shared disk, that time in ms (mean / p99), alternating, on a machine busy with builds (load
average 30 to 54 on 32 cores):

| Run | Rotation | Stable | Handoff |
|---|---|---|---|
| 1 | 11.0 / 16 | 10.7 / 18 | 10.7 / 20 |
| 2 | 10.6 / 26 | 9.8 / 15 | 10.3 / 30 |
| 3 | 14.4 / 76 | 10.9 / 24 | 11.5 / 45 |

## Decision

The handoff. It reaches the stable leader's interval, without the late block at each change of term. The stable leader
has the better local tail in two of three noisy runs, and a dead validator costs it one long gap instead of two. But a
faulty stable leader can omit every slot for 100 blocks while looking healthy. That stalls all rollups for 5 s and
makes the sequencers vote out their own honest leader. Under rotation it wastes its own view and, by equivocating, the
next leader's.

In the library survey a stable leader kept a higher block rate under slow syncs, but here it gains little. With
syncs under 1 ms the round ends long before the next interval, so there is little to overlap.

The handoff lets a leader vote one view further ahead, which doubled the margin of the rejoin guard
([validator-rejoin.md](validator-rejoin.md)).

## Timeouts

The leader timeout is the block time plus a margin (150 ms, or the block time if that is longer); the certification
timeout has three margins. The library skips a silent leader at once only after the longer of the two, so a killed
validator costs two gaps of about 200 ms, and nothing afterwards. A shorter margin would shorten those gaps, but it must
cover the slowest healthy view, and on the busy machine above we saw 172 ms.
