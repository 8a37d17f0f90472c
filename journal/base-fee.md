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
link-time optimization. The machine had a load of 20 to 80 on 32 vCPUs, and two runs differed by up to 1.7 times, so the factors come
from the faster run. All figures are million gas a second; the target is 1,000.

| Operation | Ethereum's prices, two runs | Repriced | Counted in the load |
|---|---|---|---|
| `ADD`, `MUL`, `SAR` | 741 to 1,186 | unchanged | 1,839 to 2,241 |
| `MSTORE` | 755, 827 | unchanged | 1,550 |
| `JUMPDEST` | 466, 473 | unchanged | 1,772 |
| `DIV`, `MOD`, `ADDMOD`, `MULMOD` | 175 to 335 | 910 to 1,295 | 1,817 to 2,588 |
| `KECCAK256` of 4 KiB | 86, 90 | 917 | 1,830 |
| Warm `CALL` | 426, 443 | 1,025 | 2,056 |
| `ECRECOVER` | 85, 91 | 998 | 1,993 |
| `MODEXP`, worst shape | 112, 164 | 765 | 1,528 |
| BN254 addition, multiplication, pairing | 48 to 109 | 648 to 966 | 1,295 to 1,928 |
| `BLAKE2F` | 58, 64 | 934 | 1,865 |
| KZG | 28, 43 | 723 | 1,443 |
| BLS12-381 | 70 to 180 | 791 to 1,050 | 1,579 to 2,096 |
| `P256VERIFY` | 27, 29 | 967 | 1,930 |
| Cold `SLOAD` | 1,754, 2,734 | unchanged | 1,833 |
| A new slot | 9,190, 9,298 | unchanged | 10,036 |
| A new token holder | 4,349, 4,841 | 6,960 | 7,078 |
| Deploying 24 KiB | 37,763, 40,732 | unchanged | 83,575 |
| Logging 4 KiB | 11,204, 11,809 | unchanged | 22,842 |

Two guesses were wrong.

- **That new keys, code and logs were too cheap.** A slot takes 2.4 µs and costs 22 µs of the target. On a devnet, with every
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

FLOOD_RESULTS
