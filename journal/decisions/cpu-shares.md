# CPU shares

## Problem

The rollups of a node shared one pool of job threads. Twelve pairing transactions on each of six rollups occupied six threads,
and the others' p99 was 6.9 s. Once admission stopped refusing, a flood could also take every core for its signatures.

## Options

| Option | Result |
|---|---|
| Idle priority for an overloaded chain's signatures, as in 0.4.0 | It does nothing for execution, and slows the chain that most needs to catch up. Removed |
| A fair queue before one pool | Not built. A job cannot be interrupted, so six long blocks still take six threads, and it cannot reach the other processes of a machine |
| A hard cap for each rollup | Not built. It leaves cores idle during a burst |
| A priority that drops beyond a share, and a new thread for each long job | Chosen. The kernel preempts, also between processes |

## Results

`sdk/typescript/test/support/time-slow-blocks.ts`, on a devnet with eight rollups and six compute threads. P99 in ms:

| Machine | Idle | Pairings on six rollups | 600 BLAKE2 messages |
|---|---|---|---|
| 32 cores, three runs | 567, 573, 574 | 568, 568, 572 | 569, 569, 572 |
| 8 cores | 629 | 574 | 685 |
| 32 cores, with compilers at a higher priority: load average 45, 64, 83 | 585, 718, 708 | 587, 1,373, 8,966 | 574, 792, 13,706 |
| Release 0.4.0, load average 63 | 588 | payments refused | not reached |

Shares are nice values, so they give no protection from other programs that saturate the machine at a higher priority.
The slow rollup's own users still wait for its blocks. The gains of the shares and of thread replacement were not measured apart.
