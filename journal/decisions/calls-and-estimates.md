# Calls and estimates

## Problem

An audit found three wrong answers. A call at block 0xe0 read `NUMBER` as 0xe1. An estimate with fee fields read `GASPRICE` as 0. And 11 of 360
sequential Uniswap v2 swaps ran out of gas with viem's estimate, because a pair updates its price accumulators in the first swap of each second.
On Ethereum every block has a new timestamp. Here many blocks share one, so an estimate often sees the cheap path.

## Estimates that hold later

| Option | Verdict |
|---|---|
| Add a fixed margin | Not built. The swap needed 5% more, but a first write to a slot can double a small call, and a transfer must stay at 21,000 |
| Estimate one second ahead | Not built. It misses a call whose cost depends on the previous identical one, and refuses a call whose deadline is near |
| **Take the highest of several scenarios** | Built: now; one block and one second later; two blocks and a minute later; and after the same call, in the same or the next block |

Only the first scenario can fail an estimate. Each other one is run once at the current result, and searched only if that fails. Transfers, the gateway
and the tokens skip them, because their gas depends only on the input. No scenario starts after 16 times the transaction gas limit has been simulated.

120 sequential swaps on a devnet with viem's defaults, one run each on a loaded machine:

| | Out of gas | Median of gas limit / gas used |
|---|---|---|
| 0.4.0 | 1 | 1.05 |
| With scenarios | 0 | 1.16 |

That run alone is weak evidence. `estimate_holds_in_a_later_second_or_block_and_after_the_same_call` is the deterministic check. Unused gas is not charged.

## The time at `latest`

go-ethereum gives a call the header's time, which is never much more than 12 s old. An idle chain's newest block can be hours old, so
with that rule a wallet's simulation of an expired time lock would revert until somebody else made a block. 0.4.0 always used the base
layer's time, so a call disagreed with `eth_getBlockByNumber`. A call now has the header's time unless that is over 12 s old.

## Comparison with go-ethereum

We read its `CallDefaults`, `ToMessage`, `applyMessage` and gas estimator, and did not run it.

| Form | Before | Now |
|---|---|---|
| Number, `prevrandao` and `blockhash` at a number, a hash or `latest` | The next block's | That block's |
| Fee fields | Ignored | Charged, and read by `GASPRICE` and `BASEFEE`. The balance bounds an estimate |
| `gasPrice` with a 1559 field; a priority fee above the maximum | Accepted | Refused with its wording |
| An estimate's `gas` below 21,000 | An error | Ignored |
| An estimate that needs more than its bound | "out of gas" | "gas required exceeds allowance (N)" |
| Gas of a call | 16,777,216 | 50,000,000 |
| Halts and oversized init code | revm's wording | Its wording for the common ones |
| Overrides, blob fields, `authorizationList`, `type` above 2 | One message for several, and `type` ignored | Refused by name |
| `nonce`, missing `from` or `to`, a contract as sender, access lists, chain id, value above the balance, revert data | The same | The same |

Differences that we kept:

- An estimate defaults to `pending`, because its transaction runs after the speculative blocks.
- A call with a fee and no `gas` gets what the sender can pay for. go-ethereum takes its cap, and fails for most senders.
- An `input` that differs from `data` is refused as ambiguous. go-ethereum refuses that only when sending.
- Overrides are not implemented.
