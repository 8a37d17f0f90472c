# Reading the state of a recent block

## Problem

A client reads a balance at the block that a receipt or `newHeads` has just named. 0.4.0 kept a state only if some request had
happened to get it as `latest`, and one commitment can finalize several blocks. At 30 tx/s, 19 of 100 reads at a receipt's block,
100 ms later, got error 4444. Now none does.

## Options

The memory of 10 seconds at 15,000 payments a second was measured on the trie alone: 2 million keys, and 600 blocks that each
change 1,500 uniformly random ones. Each figure is the growth of the process in one run, less the 42 MiB of a run that keeps nothing.

| Option | MiB | Verdict |
|---|---|---|
| Keep a state wherever a block is announced | | Another node, or a log query, can announce it too |
| Keep every version of the trie | 476 | Paid on every node, whether or not anyone reads |
| Keep one version in 64, and each block's changes on top | 264 | Built first, in `78f33b2` |
| **Keep the values that each block overwrote, and read backwards from the newest state** | 18, computed | Built |

**A wrong guess.** Checkpoints were expected to cost a small fraction, since a held version retains only itself. But keys are hashes,
so 64 blocks rewrite most of the upper trie, and each checkpoint holds a copy of that. It also counts against the state's memory
limit, and would have pushed live keys to disk.

Previous values had been rejected as a second map for each block. They need none: execution has already loaded them, and appends
them to a vector. The map is built by the first read that goes back over the block, on a query thread. A read at a block 10 seconds
old searches 200 maps, and one at a block just announced one or two.

A state is kept for `state_retention_ms` after its successor is finalized, so the last state of an idle chain gets its full period
too. Above 1.5 million overwritten values for one chain, about 50,000 payments a second, the period shortens instead of the memory growing.

A read at a block that is still speculative on this node waits up to a second for it, because a load balancer may have got the
number from a node that is a few milliseconds ahead.
