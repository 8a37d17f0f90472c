# Why `rush.toml` passes on some runs and not on others

## Problem

`rush.toml` had passed on three seeds. After fees it passed on seed 9121, and failed on 9202 with 1,280 ms for other rollups, against a limit of 1,000.

## Fees are not the cause

Alternating runs on a separate 32-core machine without IFMA, at `--rate-scale 0.75`, seeds 9301 to 9303, audited:

| Commit | Other rollups' p99 (ms) | The sale's | Cores |
|---|---|---|---|
| `56ce594`, before fees and the AVX2 kernel | 1,837, 890, 825 | 2,991, 946, 885 | 17.8, 17.3, 16.4 |
| `3e1ddb4` | 786, 754, 762 | 850, 844, 833 | 14.7, 14.2, 14.0 |

## The first use of memory

At the full rate with IFMA, the peak leaves 10 to 15% of the machine idle. In a failing run, 16% of all samples were in the kernel's clearing of new
pages, where a virtual machine waits for its host. Within 10 s, anonymous memory grew by 8 GiB and the page cache by 3.5 GiB. Operators and
verifiers each gain 0.4 to 1.7 GiB. The page faults are spread widely: received frames 15%, encoding and compressing history 28%.

| Variant, one run each | Seed | Other rollups' p99 (ms) | Cores | GiB |
|---|---|---|---|---|
| Default | 9121 | **849** | 15.4 | 24.4 |
| `execution_niceness = 0` | 9121 | 1,359 | 16.4 | 26.4 |
| `execution_niceness = 5` | 9121 | 1,541 | 16.8 | 26.6 |
| Operators at 5, verifiers at 10 | 9121 | 1,502 | 17.7 | 27.2 |
| Default; then twice under a profiler | 9202 | 1,280; 1,163, 1,785 | 16.5; 16.6, 16.6 | 27.1; 26.9, 26.1 |
| jemalloc `lg_extent_max_active_fit:64` | 9202 | 1,823 | 16.8 | 26.5 |
| jemalloc `dirty_decay_ms:500` | 9202 | 1,856 | 17.5 | 23.9 |
| jemalloc `thp:always` | 9202 | 1,086 | 15.9 | 25.6 |

The host's speed changed between these runs, so differences below about 500 ms mean little.

**Wrong guess:** that the allocator fails to reuse freed buffers. Letting it split any free extent changed nothing, and returning memory
at once saved only 3 GiB. So most of the growth is live data.

## Decision

Nothing was changed. Huge pages had the best run, but one run does not outweigh the growth of memory for which `retention.md` rejected them.
The next step is a heap profile of the peak: 200,000 messages of under 1 kB do not explain 8 GiB.
