# Speed of block execution

## Problem

Execution is the one serial step of a rollup. 50,000 tx/s leaves it 20 µs per transaction. revm alone needs 2 to 5 µs for
a transfer on a hash map of 300,000 accounts.

## Method

`cargo bench -p interlane-execution -- mixed`: 300,000 wallets chosen uniformly, one thread, no signature checks. The three
builds ran alternately, eight times each, on an 8-core VM. The VM switched between two speeds about 1.6 times apart,
which explains the ranges; differences under 10% are not established.

| µs per transaction, median (range) | Blocks of 1 | Blocks of 10 | Blocks of 150 |
|---|---|---|---|
| First version (`08f49be`) | 14.9 (10.5 to 16.0) | 9.3 (7.2 to 10.6) | 9.6 (6.8 to 11.6) |
| Prefetch the likely trie paths of 64 transactions together | 14.0 (9.1 to 15.5) | 8.0 (5.3 to 8.6) | 9.0 (5.5 to 9.8) |
| Also allocate call frames on demand (both in `e3aa005`) | 12.7 (8.8 to 13.1) | 7.9 (5.4 to 8.1) | 8.8 (5.8 to 9.8) |
| For comparison: trie hashing, which is off the serial path | 20 to 35 | 7 to 14 | 10 to 21 |

A profile showed the cache misses of trie reads as execution's largest item, which suggested the prefetch. It gains less
than that profile promised, 6 to 14%, and it derives each key twice. revm's constructor allocates eight frames, about 1 µs
per block.

## Where this leaves the system

One core executes about 110,000 of these transactions per second, twice the goal. In a profile of every node under a
quarter of the reference load, before signer hints, secp256k1 took about 30% of all CPU, the kernel 22% and trie reads 2%, and
no function of revm reached 0.3%. So a path for plain transfers that bypasses revm, and parallel execution, were not
built: each would duplicate consensus rules to save a few percent.

## A wrong guess

Page faults were 6% of that profile, and the allocator returning memory too eagerly seemed the cause. At a tenth of the
reference load, all nodes together used 6.35, 6.28 and 6.01 cores by default, and 6.26, 5.83 and 6.27 with mimalloc's purging
off, for 1.7 GiB more memory. It stayed on, until a profile at the full load reversed that (`rollup-node-cpu.md`).
