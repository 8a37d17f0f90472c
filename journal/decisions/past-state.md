# State at any block of the last hour

## Problem

A replaced state stayed readable for 10 s, in memory ([recent-states.md](recent-states.md)). A model that tried the product as a new user could not reconcile a day's opening balances,
backfill with Ponder while reading contracts, or run a Foundry fork for 14 s. The new window is on by default on every executing node, so it has to be cheap in CPU and in disk.

## Options

Only the last was built. The others' figures are estimates, or from the entries that they name.

| Option | Bytes for each changed key | Verdict |
|---|---|---|
| Keep versions of the trie | About 550 ([recent-states.md](recent-states.md): 476 MiB for 900,000) | It gives proofs too, but an hour takes over 100 GB |
| Re-execute from a checkpoint | None | Seconds of CPU for each read, and it needs the inputs |
| Rows of key and block in fjall | About 76 | Random keys are rewritten on each level, and a range lookup cannot use its Bloom filters |
| A record for each block, found through the history's index | 76, or 32 with fingerprints | Two lookups and a further row for each block. The index expires with the blocks, which by default is never |
| **Sorted runs with the values inline** | **27, measured** | One file and one structure, with its own expiry |

## Design

- A checkpoint sorts its blocks' overwritten values by an 88-bit seeded fingerprint and the block number, and writes one B-tree. Zero bytes and shared key prefixes are left out.
- Eight runs merge into one, until a run would span a quarter of the retention. Each tier merges independently, so an archive's merge of hours cannot let small runs pile up.
- A read takes the first value that a later block overwrote, oldest run first, or else the newest state's.
- Each run lists the blocks that it covers, and a read needs all of them up to the newest. So there is no manifest, and a lost file or a loaded snapshot only shortens the window.
- Calls also read channel nonces and totals, which are outside the trie. Whole channels, with their Merkle peaks, would have doubled the size (estimated). Their counters are stored as
  words under reserved keys instead, and are restored only if a call needs them.
- A request may look up 10,000 distinct keys, on a query thread. The trie's reads cannot fail, so the reader records an error, and the result is discarded.

## Measurements

`cargo bench -p interlane-history -- past-state 3600` records an hour of 60,000 uniform values a second. One run, beside other work at a load average above 200, with the files in the page cache:

| Measure | Value |
|---|---|
| Values; files | 216 million; 29 |
| CPU for each value, with its merges and its generation | 759 ns |
| Memory; reopening | 29 MiB; 0.5 ms |
| A changed key at the oldest block, p50 and p99 | 34 and 253 µs |
| A key that never changed, which every run is searched for | 404 and 1,153 µs |

Without the page cache, the last row needs about two disk reads for each of the 29 runs: 6 ms at 100 µs each (estimated). A filter for each run would avoid most, at a byte of memory for each value.

Ponder 0.16.10 backfilled 60 token transfers from 15 s or more earlier, and called `balanceOf` at each one's block. All 60 balances were right.

## Limits

- Blocks that a node skips with a snapshot, and those from before its upgrade, have no old state. An archive node therefore always replays if it can.
- No scan reads these files. A read or a merge finds damage, and the node then deletes the directory.
