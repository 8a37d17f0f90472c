# `eth_simulateV1` differed from its specification in six details

**Found by** a model's reading of the method's notes in `ethereum/execution-apis`, and of go-ethereum's `simulate.go`.

| Detail | Was | Is |
|---|---|---|
| `blockhash` of a simulated block | The hash of the block that the simulation starts from, which the docs admitted | That block's hash |
| The default fee recipient and gas limit | The chain's | The previous simulated block's |
| `logsBloom` | Included the logs of `traceTransfers` | Omits them |
| Too much initialization code | A general error | -38025 |
| A sender whose nonce is 2^64 - 1 | Not checked | An error |
| The transfer of a `SELFDESTRUCT` directly after a reverted call | Sorted as if that call's logs had stayed | In execution order |

**Kept.** The default `prevRandao` is the parent's hash and not 0, because that is what a real block of this chain has.

**Test.** `a block of eth_simulateV1 inherits from its parent and sees its hash, and its bloom omits transfers`. The last row has none.
