# Each chain has a base fee that follows its backlog

## Problem

Gas cost 1 wei at any load. A model's fault tests blocked a rollup for three minutes with 4.8 gwei of BLAKE2 messages, and
twelve pairing transactions on each of six rollups gave the others a p99 of 6.9 s. Admission could queue a burst, but nothing
ended a flood. A model's design review proposed the drain-time rule, and had simulated that a faster price (doubling every 2 s)
leaves up to 23% of a workload's transactions underpriced. This entry covers what building it decided.

## Where the state is

| Question | Options | Choice |
|---|---|---|
| The drain time | A trie key; the commitment alone; the block header | The header, as an extension. RPC needs each old block's base fee, and history already stores headers. It costs no trie write, and checkpoints and snapshots carry it unchanged |
| Its unit | Milliseconds, as in commitments | Nanoseconds. A transfer is 21 µs of the target, so a millisecond would round every small block to nothing |
| The parameters | In every base header: 48 bytes a chain. A table in the registry, read at the anchor's height | The table, with its **length** in the header. By height alone, a node whose registry is older than the anchor would silently take old prices. With the count it waits, as it does for chains and assets |
| A change for all chains | It overrides each chain's own entry; it sets only the default | Only the default. The first version overrode, and was wrong: a scheduled default undid a chain's lower price that the same change had applied at once |

The power of two is a Taylor series in 62-bit fixed point. It is monotonic, and within 1 wei of floating point at a minimum of 1 gwei.

## What gas costs

`cargo bench -p interlane-execution --bench gas`: one thread, execution and hashing, best of 12 blocks of 16 million gas, without
link-time optimization. The machine had a load of 18 on 32 vCPUs; at a load of 80, some figures were up to 1.7 times lower. All are
million gas a second, and the target is 1,000.

| Operation | Ethereum's prices | Repriced | Counted in the load |
|---|---|---|---|
| `JUMPDEST`, `ADD`, `MUL`, `MSTORE` | 992 to 1,626 | unchanged | 1,992 to 3,102 |
| `GAS`, `PUSH5`, `SAR`, `CALLDATALOAD` | 418 to 829 | unchanged | 851 to 1,644 |
| `DIV`, `MOD`, their signed forms, `ADDMOD`, `MULMOD` | 218 to 317 | 980 to 1,144 | 1,955 to 2,283 |
| `KECCAK256` of 64 bytes; of 4 KiB | 208; 88 | 1,064; 1,145 | 2,124; 2,283 |
| Warm `CALL` | 445 | 1,090 | 2,179 |
| `ECRECOVER` | 89 | 1,043 | 2,082 |
| `MODEXP`, the worst of six shapes | 166 | 1,126 | 2,248 |
| BN254 addition, multiplication, pairing | 82 to 109 | 998 to 1,130 | 1,992 to 2,257 |
| `BLAKE2F` | 63 | 1,019 | 2,034 |
| KZG | 43 | 1,039 | 2,074 |
| BLS12-381 | 105 to 175 | 1,117 to 1,492 | 2,231 to 2,977 |
| `P256VERIFY` | 28 | 986 | 1,968 |
| Cold `SLOAD` | 1,903 | unchanged | 2,135 |
| A new slot | 8,004 | unchanged | 8,065 |
| A new token holder | 4,304 | 6,897 | 7,014 |
| Deploying 24 KiB | 43,021 | unchanged | 78,699 |
| Logging 4 KiB | 11,947 | unchanged | 23,391 |

Two guesses were wrong.

- **That new keys, code and logs were too cheap.** A slot takes 2.8 µs and costs 22 µs of the target. On a devnet, with every
  disk write, floods of keys and of logs still raised the price two to three times as fast as the goal asks. So the defaults are
  Ethereum's. What they lacked was a price for gas, and a way for governors to charge for keeping data, which no benchmark can measure.
  The one cheaper key, a token balance or allowance that a contract creates, went from 12,000 to 20,000. A transaction's own call is
  exempt, so that a fixed limit for a transfer works whether or not the recipient is new.
- **That only precompiles were slow.** `KECCAK256` was as slow as a pairing, and the interpreter itself only reaches the target.

The last point matters, because a flood must count **twice** the target for its price to double every minute.

| Option | Result |
|---|---|
| Halve the target | The review's simulation took `rush` to 3,500 times the minimum |
| Price everything for twice the target | `ECRECOVER` would cost 66,000 and a four-pair Groth16 check 3.4 million. Every simple instruction would double, which breaks `forge script`'s local estimate and the 2,300-gas stipend |
| **Price for the target, and count computation twice in the drain time** | Senders' gas limits change only for slow operations. A flood of computation raises the price at half the cost of other floods, which one more minute makes up |

Storage is exempt from the second count, because it is most of the gas of real contracts. Bytes have a floor of 64 gas in the
load for the same reason as computation: zeros cost 10 gas, so the input cap of 32 MiB/s was a third of the target.

## The pool

| Question | Rejected | Chosen |
|---|---|---|
| The queued work that a fee cap must cover | All declared gas. It is free, so a million transfers with limits of 16 million would lock out every wallet | At most 10 s of the target, 12%. With the 5 s that suggestions add, that is within viem's 20% |
| A transaction that the price has passed | Sending it: it is skipped, and its timeout looks like a censoring batcher. Holding it: its wallet's nonce is blocked | Dropping it, so that the pending nonce goes back |
| A full pool | A reserve for higher fees, which a flood with two fee levels fills | Evicting the cheapest unsent transaction |
| An idle chain whose minimum has risen | viem and Foundry read the latest block, are refused, and so never cause a newer one | The suggested priority fee covers the difference |

A waiting transaction keeps the priority fee that it had at its release. For a legacy transaction that is too high once the base fee
has risen. Sorting the pool again at each price would cost more than a send.

## Floods

The goal was 500 times the minimum after ten minutes at capacity, which is 0.9 doublings a minute. In simulated block time, ten
minutes at twice the target give exactly 1,024 times, and leave another chain at its minimum (`tests/execution/prices.rs`).

Whether a real flood reaches twice the target depends on the machine. `npm run time-floods` kept one rollup of a devnet saturated for 8 to
10 s with each kind, at the default target, beside other work and without link-time optimization. No ten-minute run was made.

| Flood | Doublings a minute, with CPU priority | Two runs without, at a load of 80 | Slowest transfer with a priority fee (ms), likewise |
|---|---|---|---|
| New keys | | 3.40, 3.62 | 1,148, 772 |
| Logs | | 2.55, 2.90 | 750, 815 |
| BLAKE2 | 0.84 | 0.76, −0.32 | 706; 696, 1,923 |
| `KECCAK256` | 0.49 | | 799 |
| Pairings | 0.48 | 0.05, 0.36 | 704; 1,296, 1,124 |
| `GAS`, `ADD`, `POP` | 0.03 | 0.50, 0.03 | 800; 856, 1,002 |

The other rollups stayed at their minimum. One more run, which hashed a constant input at a load of 86, had a transfer of 3,506 ms.

So the goal is **missed for computation** at the default target on this machine: ten minutes would give 1.2 to 340 times. The worst case
is an instruction of 2 or 3 gas that the interpreter's fast loop lacks. Such a flood holds the chain at about its target, so only
priority fees get others through. A target of 400 million would meet the goal for every measured operation, but is below the load of `rush`.
Counting the loop's exits in the load was rejected, because it would make consensus depend on an optimization. The remaining options are to add
those instructions to the loop, or to raise their gas.

Floods of transfers, of call data and of unused gas limits were not measured. The last raises no price, because only used gas counts.
