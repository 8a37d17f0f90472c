# Keeping BBR off the nodes' sockets

## Problem

On separate machines, with 40 validators in three regions, every stage that crossed a region took 40 to 110 ms longer than in the simulator, also after [the syncs were grouped](vote-syncs.md).
A storage certificate took 118 to 164 ms where the round trips allow 80 to 100. Runs on one machine did not show this, because their delaying proxy ends each TCP connection.

Three guesses were wrong:

| Guess | Measurement |
|---|---|
| The hypervisor wakes idle CPUs late | A sleep of 1 ms overran by 0.1 to 2 ms on average |
| Slow syncs or checks | Of 80,505 syncs of votes, 15 took over 100 ms. No check of a block did |
| Validators that pause make the protocol stall | In the simulator, pauses of up to 120 ms for 30% of the time never stopped blocks for over 244 ms. The machines had gaps of over 500 |

The validators' `interlane_base_clock_offset_seconds` gave it away: blocks arrived up to 230 ms after their timestamps, over links of 40 to 70 ms. That is one or two extra round trips, so the sender was waiting for acknowledgements.
The machines' default congestion control was BBR, as on many cloud images.

## Measurement

One TCP connection through a TUN device that delays each packet by 70 ms, for 35 s. It carries 130 bytes every 25 ms, and a larger message every 50 ms. A cell is that message's delay beyond 70 ms: p50, p99 and maximum.

| Message | MTU | BBR | CUBIC | Reno |
|---|---|---|---|---|
| A vote, 130 bytes | 1,500 | 0, 16, 58 | 0, 3, 7 | 0, 3, 6 |
| A feed's block, 20 kB | 1,500 | 4, **254**, 380 | 0, 2, 6 | 0, 3, 7 |
| The same | 60,000 | 0, 15, 56 | 0, 2, 6 | 0, 3, 6 |
| An upload, 230 kB | 60,000 | 3, **50**, 231 | 0, 2, 5 | 0, 3, 6 |

BBR paces a burst by the average rate, and every 10 s allows only four packets in flight, to measure the round trip. One connection is thus slow for about 3% of the time. But with 13 dead, each step of consensus waits for 26 of them.

## Decision

A socket whose default is BBR selects CUBIC. Linux lets an unprivileged process select only the default, Reno, and what the administrator allows, so Reno is the second choice. Any other default stays.

| Rejected | Why |
|---|---|
| Document a `sysctl` | A default must be right |
| Always Reno | It would slow large transfers over lossy links on the many hosts whose default is CUBIC |
| A fixed receive buffer | It removed 90 ms from a leader's first term with the large MTU, and nothing at 1,500. It also turns off the kernel's tuning |

**What remains.** With an MTU of 1,500, slow start delayed a leader's first eight blocks of 35 kB on a new connection by 110 to 230 ms, under either algorithm. Under CUBIC its later terms had no delay, because votes keep the connection from being idle.
On a path that loses packets, CUBIC transfers a snapshot more slowly than BBR would; that was not measured.

On separate machines, the healthy p50 then fell from about 1,380 to 1,030 ms. The later runs also had LTO and larger machines, so they do not isolate this change.
