# Contract code within the state's memory limit

## Problem

Analyzed bytecode was in one hash map for each chain, which only grew and which no limit or metric counted. An audit deployed
211 MiB of code under a 16 MiB limit: the node grew by 386 MiB, kept 287 after a restart, and reported 4.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Store code as 32-byte trie entries | It changes the state root, and a 24 KiB contract would take 768 reads |
| Read evicted code from the key-value store | That has only checkpointed blocks, and execution would need a store, which the auditor lacks |
| Write code to the scratch file when it is evicted | A reader that fills the cache would write, and each blob would have two states |
| Cache raw bytes, and analyze on each load | Every block would analyze each contract that it calls |
| **Write it at once, and cache the analyzed form** | Built. It reuses the pages' checksums, their flush task and their behaviour on a full disk |

- **The index is a trie** from code hash to page, so it is evicted too. A hash map would keep memory for every contract for ever.
- **One cache serves all chains.** It may take what the tries leave of the limit, at most an eighth and at least a
  sixty-fourth. Arenas never shrink, so without the minimum a node at its limit would read every contract from the file in every block.
- **A block releases code.** revm's journal spans the block and holds each contract that it has loaded. Those were shared
  pointers, and are now copies that the cache may have dropped. Code is therefore loaded only when it runs or is measured, and
  removed from the journal between transactions once 4 MiB have been loaded.
- quick_cache's `set_capacity` scales its list of evicted keys with the capacity. A first draft started the cache at 256 bytes, which would
  have made that list practically unbounded. It now starts at its maximum.

## Measurements

A verifier of a devnet with a 16 MiB limit, after deployments of distinct, incompressible 24 KiB contracts. It starts at 27 MiB. One run each, with a
development build on a loaded machine; all values are MiB.

| Code | Cores | When | Resident (peak) | `interlane_state_memory_bytes` |
|---|---|---|---|---|
| 56 | 4 | Deployed | 135 (162) | 3 |
| 56 | 4 | Restarted | 101 (104) | 3 |
| 56 | 4 | Rebuilt from an empty disk | 171 (174) | 4 |
| 127 | 4 | Restarted | 82 (99) | 4 |
| 211 | 32 | Deployed | 190 (190) | 5 |
| 211 | 32 | Restarted | 265 (406) | 9 |

The disk filled up as the largest deployment ended, so the 127 MiB are what one verifier had stored by then, and the run of 0.4.0 beside it did not finish.

We expected far less in the last row. The likely cause is the store's block cache, which has 4 MiB for each core and which the scan at a restart fills: with four cores, more
than twice the code took no more memory. We did not profile it. That cache and the memtables have fixed sizes.

## What remains outside the limit

- The code of the genesis allocation, which is fixed.
- As for all other state: a block's changes until the next checkpoint, the compressed changes since the last uploaded snapshot, and
  a downloaded snapshot, which stays in memory compressed until it is stored. An export streams from the store.
