# Swaps, and the speed of contracts

## Problem

The reference load spends almost no time in contracts, so its figures said nothing about a rollup that runs an exchange.

## The workload

A local swap goes through a router, two pools and three ERC-20s: 13 call frames and 7 logs. A cross-rollup swap wraps a message's
value and buys in one pool. Their receipts have 105,000 to 160,000 gas. The contracts are compiled as most deployed ones are, with the
legacy pipeline at 200 runs, and keep the lock, the cumulative prices and the balance checks that make real pools expensive.

| Question | Options | Choice |
|---|---|---|
| Who holds the tokens? | Every wallet: 24 million more slots, 1.5 GB of allocation files | 50 wallets for each token. Outputs go to new slots, so the state still grows |
| How is a result checked? | Sums of tokens pass if nothing is swapped. Logs come from the code under test | A model computes each output from the signed amount, and takes only the order from the replay |
| What stops a vacuous pass? | | `coverage` checks on the share of swaps that succeeded in the replay, and on the gas of the cheapest and the costliest |

The gas check failed the first run: a cross-rollup swap into an existing balance took 90,385 gas. It now also reads its message from the
gateway and keeps a fee, as an aggregator would.

## Changes

`cargo bench -p interlane-execution -- swap 1000`, with the release profile. Other work shared the machine, and one build varied by
a factor of 1.5, so the table has the fastest of seven alternating runs, or a share of the profile.

| Change | Own gain | Kept |
|---|---|---|
| Before: 42% of a swap in revm's instructions and dispatch, 22% in trie reads, 11% in Keccak | 46.3 µs | |
| A loop with the gas, counter and stack length in registers, and a cache of 64-byte hashes | 38.0 µs. In the profile the instructions fell by a third, and Keccak by half | Yes |
| Copy small constants and flags from a table, because a 16-byte load stalls after 8-byte stores | 36.6 µs, which is within the noise | Yes |
| Fuse a `PUSH1` with its use, Solidity's masks, and a comparison with its branch | 15% of the loop's samples in two profiles; not visible in the time | Yes |
| Prefetch a contract's first eight slots at its first read of one | 7% of the trie's samples, and 5 to 10% slower for simple calls | No |

The loop handles no failure: it stops before the instruction, and revm runs it. So it needs no analysis of the code, no cache that
a deployer could fill, and no `unsafe`. A test compares the result, stack, memory, gas and counter of 100,000 random programs with revm's.

**A wrong guess:** that the loop could not be slower than revm. Entering it costs about 10 ns, and code that alternates `GAS` and `POP`
ran at 0.36 to 0.66 Ggas/s against revm's 1.0. Now revm takes over for 64 instructions when the entries stop paying. That code
runs at 0.74 against 0.90, and `PUSH0 POP` at 1.53 against 0.91.

## What limits one rollup

On a running network the executing thread is never idle at 18,000 to 20,000 swaps a second, which is 50 µs each, against 37 alone. Four
nodes share this machine's last-level cache.

| Part | µs |
|---|---|
| The loop, before fusing | 15 |
| Trie reads, about seven for each swap, and hashing their keys | 12 |
| revm's journal, frames, logs and other instructions; receipts; collecting changes | 23 |

25,000 needs 40 µs and some slack. Not built:

- **Decoded basic blocks** might halve the loop, but need a bounded cache of analyzed code.
- **A cache of values across blocks** would save about half of the trie reads. It belongs to the state's storage.
- **Parallel execution.** With 1,000 pools and Zipf 1.1, about 30% of two-pool swaps touch the busiest pool, which bounds the gain
  near three before any cost of conflicts.

[figures-one-machine.md](figures-one-machine.md#contracts-and-hot-spots) has the figures of whole runs.
