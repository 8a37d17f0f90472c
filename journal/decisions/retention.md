# Thirty minutes under retention

## Question and method

Do memory, disk and p99 stay flat under the reference load, and can an empty node join after its peers have pruned?

`lanvale.toml` (30,000 tx/s, seed 7001) ran on six 8-core VMs, with two more for the clients, and `retention_ms = 120000`.
Three hosts each had a validator, a sequencer and an operator. Three had a verifier of all 40 rollups, one of them beside
the fourth validator. Memory and disk were sampled every 10 s. A pruned log cannot be audited, so the checks were the
clients' record and a comparison of sampled balances on all 164 endpoints.

Each configuration ran once, and other work changed the code between runs. The differences below are indications, not
isolated gains.

| Run | Length | Purpose |
|---|---|---|
| 1 | stopped after 15 min | First attempt, with a validator and a verifier wiped at 405 s |
| 2 | 30 min | After fixes 1 to 3 |
| Control | 30 min | As run 2, but one VM, 3,000 tx/s, 8,000 wallets and one contract per rollup, so that the state is bounded |
| 3 | 9 min | After fix 4: the same wipe, a pause of the clients, and the changes in [deployment.md](deployment.md) |

## Run 2

All 54.3 million operations resolved, with no violation. Cross-rollup p50 was 592 ms, p99 790 ms and p99.9 7.0 s.

![Latency, memory and disk of run 2](retention.png)

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Median of the 2-second p99s, ms | 661 | 665 | 668 | 668 | 662 | 682 |
| Verifier: history on disk, MiB | 705 | 868 | 872 | 871 | 864 | 884 |
| Verifier: key-value store, MiB | 507 | 881 | 1,117 | 1,288 | 1,519 | 1,612 |
| Verifier: memory, MiB | 5,023 | 5,879 | 6,437 | 6,958 | 7,744 | 9,376 |
| Storage: snapshots, MiB | 596 | 1,741 | 2,650 | 3,512 | 4,283 | 4,879 |
| Storage: batches, MiB | 885 | 1,610 | 2,150 | 2,617 | 3,052 | 3,377 |
| Validator: memory, MiB | 413 | 542 | 612 | 637 | 625 | 640 |
| Control, verifier: memory, MiB | 331 | 449 | 472 | 464 | 485 | 488 |
| Control, operator: memory, MiB | 211 | 257 | 283 | 317 | 340 | 361 |
| Control, storage: batches, MiB | 107 | 146 | 145 | 145 | 147 | 147 |
| Control, validator: blocks and consensus log, MiB | 113 | 150 | 150 | 149 | 146 | 149 |

Latency and history are flat. **Memory and total disk are not**, and I was wrong to expect it: the workload writes random
slots among 164 million, so its state keeps growing. Going by the snapshots' size, about 24 million keys had changed at the
end. With a bounded state, disks, validators and verifiers level off. The control's operators were still gaining 5 to 8 MiB a
minute. They write less than a verifier, so the store's caches may simply fill later, but I did not confirm that.

The spike at minute 23 began with both load generators sending nothing for 5.8 s at the same moment. I did not find the
cause. It is included in the percentiles.

## What the runs found

1. **Torn snapshots.** In run 1 the wiped verifier refused a snapshot from a correct peer. I had assumed, and documented, that
   a fjall iterator reads one version. It opens a snapshot, but reads at the maximum sequence number, so a checkpoint during
   the scan mixed two blocks. The importer's check kept the answer right, but storage nodes prune batches below such
   snapshots, so a rebuild could have become impossible. fjall's explicit snapshots are not enough either: from its source, a
   compaction can make half of a batch visible. All reads now use a snapshot taken between two commits. Simulation could not
   have found it, because the simulated store had the semantics that I believed in.
2. **Snapshot traffic grew with the state.** Each verifier uploaded everything about once a minute, and the median p99 of run 1
   rose from 636 to 697 ms within 15 minutes. Uploads are now paced to 5 MB/s per storage node, and run 2 stayed within 7 ms
   over the same time (from a start that was 25 ms higher). The cost is disk: batches were flat at 1.1 GiB in run 1, and now
   follow the state's size. I rejected a snapshot only when a rollup's batches outweigh its state: a quiet rollup with a large
   state would hold back the files that it shares with busy ones.
3. **A busy loop in fjall.** With two workers, the first requeues a compaction request for as long as the second compacts. A
   verifier's workers took 0.41 cores in run 1 and, with four, 0.25 in run 2. One worker would avoid the loop, but it can block on
   its own full queue.
4. **A joining node slowed everyone.** It copied snapshots at the speed of its link, and its peers exported four at a time. With
   25 MB/s and one export at a time:

   | | Run 1 | Run 3 |
   |---|---|---|
   | Worst 2-second p99 | 3.8 s | 2.7 s |
   | Last p99 above 1 s, after the wipe | 27 s | under 15 s |
   | Verifier ready | about 65 s | 37 s (its choice between replay and snapshot changed too) |
   | Validator with storage ready | about 55 s | 119 s |

5. **A cache held an old state for good.** After the spike, memory grew two to three times as fast on every rollup node. Two guesses were wrong:
   states retained for RPC, and subscriptions. A chain that has been idle for a second fetches a proof of its record and caches
   it with its state; once traffic resumes nothing replaces the entry, so every replaced trie node stays alive. Pausing the clients
   for 6 s in run 3 reproduced it (an operator went from 0.9 to 1.6 MiB/s). The entry now expires, and a test checks that. The long
   run was not repeated, so the last two columns above include this leak.

That pause also showed a slow recovery from a burst. Nodes refused 346,000 of the submissions that followed with a retryable
error, and the slowest operations took 31 s, probably because of the clients' doubling retry interval. This put run 3's
overall p99 at 6.8 s.

## After incremental snapshots

[Incremental snapshots](incremental-snapshots.md) ended the growth of batches. Both variants ran again for 30 minutes at the
full 30,000 tx/s (`10919ed`). A validator was wiped at minute 23, and a verifier at minute 27.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Median of the 2-second p99s, ms | 595 | 639 | 641 | 652 | 644 | 652 |
| Verifier: memory, MiB | 4,424 | 5,089 | 5,539 | 5,977 | 6,437 | 6,820 |
| Storage: batches, MiB | 845 | 1,070 | 1,070 | 1,074 | 1,077 | 1,074 |
| Storage: snapshots, MiB | 408 | 1,253 | 1,908 | 2,453 | 2,960 | 3,410 |
| Validator: memory, MiB | 599 | 858 | 943 | 936 | 954 | 937 |
| Bounded, median p99, ms | 636 | 603 | 595 | 590 | 591 | 592 |
| Bounded, verifier: memory, MiB | 987 | 1,106 | 1,129 | 1,161 | 1,179 | 1,190 |
| Bounded, busiest operator: memory, MiB | 532 | 666 | 709 | 690 | 702 | 701 |
| Bounded, validator: memory, MiB | 575 | 766 | 763 | 788 | 792 | 926 |

The bounded state still grows a little, as quiet wallets receive more tokens (405,000 keys at the end). The validator's last
figure follows the two rejoins; I did not confirm that serving them is the cause. The verifier that rejoined the growing
network took 12 GiB for two minutes, and still 9.2 GiB at the end, against 6.7 for its peers.

**The operators' 5 to 8 MiB a minute were not a leak.** We ran a bounded network at 4,500 tx/s for nine minutes under
jemalloc's heap profiler. The heap of an operator went 56, 75, 69 MiB. Apart from the trie, the call sites that grew were
fjall's memtables, 16 MiB for each keyspace, and its block cache, which only scans filled. A process that writes little takes
many minutes to fill them. The cache's minimum is now 16 MiB instead of 64. Smaller memtables would make compactions more
frequent, so they stay.

The pause of both load generators in run 2 was [their own](scaling-out.md#the-pauses-were-the-load-generators).

## With a limit on the state's memory

[State on disk](state-on-disk.md) lets memory level off although the state grows. Each row is one run of `lanvale.toml` on six machines.

| Commit | Minutes | Verifiers' limit | p99 | Result |
|---|---|---|---|---|
| `41babed` | 10 | 512 MiB | 6,693 ms | Verifiers took 3.4 to 4.7 cores. One fell behind, and wiping a second one then delayed payments by up to 16 s |
| `41babed` | 10 | 2.5 GiB | 632 ms | Verifiers at 5.0 GiB |
| `7f6f330` | 30 | 2.5 GiB | 679 ms | One verifier levelled off at 4.3 GiB. **Another fell behind at minute 19, and took 13 GiB** |
| `c2baeea` | 30 | 2.5 GiB | 666 ms | Below |

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Median of the 2-second p99s, ms | 634 | 652 | 627 | 632 | 637 | 657 |
| Verifier beside a validator: memory, MiB | 3,745 | 4,268 | 4,480 | 4,596 | 4,727 | 4,753 |
| Its states, MiB | 2,350 | 2,562 | 2,566 | 2,656 | 2,724 | 2,724 |
| Second verifier: memory, MiB | 3,717 | 4,127 | 4,282 | 4,371 | 4,383 | 4,454 |
| Busiest operator: memory, MiB | 828 | 1,046 | 1,047 | 1,045 | 1,038 | 1,046 |
| Bounded, verifier: memory, MiB | 971 | 1,098 | 1,144 | 1,162 | 1,172 | 1,201 |

Over the last three columns, verifiers gained 8 and 16 MiB a minute, against 84 without the limit. I did not find what still grows
outside the states. A rejoining verifier no longer takes 12 GiB: the last minute's mean was 5.0 GiB. But at minute 28 it needed 126 s,
against 54 s without the limit.

**Falling behind feeds itself.** In the third run, the hypervisor took 1.3 cores from one verifier's machine. Within 30 s its
execution stage went from 19 ms to 1.3 s, and within three minutes its states from 2.5 to 8.3 GiB and its scratch file from 1.2 to 7.2 GiB.
It loaded five snapshots, was ready again after six minutes, and kept 10.5 GiB. The first run shows the same pattern. My reading is
that the versions of blocks which are executed but not yet finalized locally fill the limit, so that frequently changed keys are
evicted, which slows execution further. `c2baeea` makes eviction cheaper, and its run did not show this, but one run does not show that it cannot happen.
It could, and [falling-behind.md](falling-behind.md) has the cause and the fix.

## The rest of the growth was the allocator

We profiled a verifier's heap under the full load, with the limit of 2.5 GiB. In six equal parts of 24 minutes it averaged 2,742, 2,969, 3,005, 3,010,
3,023 and 3,018 MiB. So 470 MiB were in use outside the states, while mimalloc kept 1,900 resident. One call site did grow, by 1 MiB a minute: each
snapshot left a block in the history's cache of 64 MiB. It no longer does.

Verifiers of one network get the same input, so each ran another allocator. Mean resident MiB, one verifier for each row:

| Minutes | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|
| mimalloc 3, purge after 120 s (the second verifier above) | 4,127 | 4,282 | 4,371 | 4,383 | 4,454 |
| mimalloc 3, purge after 10 s | 3,842 | 3,890 | 3,945 | 3,984 | |
| mimalloc 2, purge after 120 s | 4,249 | 4,528 | 4,661 | 4,708 | 4,668 |
| jemalloc, no huge pages, decay over 20 s, profiled | 3,420 | 3,457 | 3,490 | 3,487 | |
| jemalloc, 4 arenas, huge pages, decay over 120 s (`a7c9744`) | 3,551 | 3,609 | 3,718 | 3,818 | 3,802 |
| **jemalloc, 4 arenas, huge pages only for the states, decay over 20 s** (`61b796a`) | 3,345 | 3,361 | 3,385 | 3,398 | 3,412 |
| Bounded state, `a7c9744` | 697 | 763 | 807 | 838 | 900 |
| Bounded state, `61b796a` | 520 | 531 | 541 | 539 | 549 |

**Huge pages for the whole heap were a wrong guess.** The allocator returns a few pages, and khugepaged merges them back into a huge page, which
the allocator never learns. A verifier had 145 to 240 MiB of resident pages that held only zeros, and with a bounded state only a quarter of its memory was in huge pages
anyway. Without any, and with the shorter decay, the nodes took 15.3 cores instead of 14.6 at 30,000 tx/s, and 24.6 instead of 24.1 at 72,000 (one run each, on a contended
host). So the tries now map their own regions, which they never free in part. The last step changed the decay and the cache too.

What jemalloc costs elsewhere, in alternating runs on one machine:

| Load | Measure | mimalloc | jemalloc |
|---|---|---|---|
| 150,000 tx/s, only the allocator differs | Finalized tx/s | 79,700, 81,200 | 84,600, 91,700 |
| | Peak GiB | 28.6, 28.4 | 21.2, 21.8 |
| A flooded rollup for 20 s, likewise | Others' p99 during it, ms | 653, 655, 669, 620 | 672, 712, 646, 631 |
| 30,000 tx/s for 30 s, 0.3.0 against `a7c9744` | p99, ms | 591, 648, 574 | 578, 575, 572 |
| | Cores | 12.4, 13.1, 11.4 | 12.2, 11.9, 10.8 |
| | Peak GiB | 18.2, 18.1, 17.7 | 12.8, 12.8, 12.8 |
| 78,000 tx/s for 24 s, likewise | p99, ms | 30,685, 2,586, 30,627 | 1,039, 30,718, 859 |
| 78,000 tx/s for 60 s, 0.3.0 against `61b796a` | p90, ms | 1,726, 7,031, 5,095 | 877, 871, 1,175 |
| | Peak GiB | 27.2, 27.0, 27.6 | 16.4, 16.3, 17.0 |

The host was contended in most of these runs, and more in those of 0.3.0 against `a7c9744`, so only the memory is a clear gain. We feared that an
idle-priority thread would hold the lock of one of four arenas. With 64 the flooded runs gave 632 and 623 ms, which is within the noise, for 5 GiB more.

## Why total disk cannot be flat

The reference load writes 760,000 new keys a minute, out of 164 million slots and as many possible token balances. Retention must keep what rebuilds the
current state, so those keys stay. Preallocating files would make the curve flat, and hide that. We therefore measure history and state separately, and the
total with a bounded state. Equal chunks from all verifiers would cut a storage node's share to a third
([incremental-snapshots.md](incremental-snapshots.md)); that is not built.
