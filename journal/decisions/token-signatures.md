# Permits and authorizations in the tokens

## Problem

In a trial, a new wallet received 5 USDC, and its first send failed for lack of gas. It needed a second payment on each rollup that it used.

## Which functions

The current text of EIP-3009 takes `bytes signature`, while its own example of a wrapper and EIP-2612 take `v, r, s`. Callers of both kinds exist, so each function has both.
Tools find the domain through `eip712Domain()`, or through `name()` and `version()`, so both exist too.

## Contract signers

Neither specification needs them, but a smart account that has received tokens has no gas either. A token is a precompile, and revm gives a precompile no way to call a contract.

| Option | Verdict |
|---|---|
| Keys only | A Safe could not sign |
| Run the token's emulation as real code for such calls | The logic would exist twice in consensus, and the emulation reads slots that exist only in RPC answers |
| The handler runs the signer's call first, and then the token's | A tracer would see two root frames, and the first needs the digest before any gas is charged |
| The token declines the call before its first write. revm then opens an ordinary frame, whose code is replaced by a small checker. That asks the signer, and repeats the call from the token's own address | Chosen. Depth, gas, reverts and traces are revm's own, and every other frame pays one check of an `Option` |

The repeated call is trusted because its caller is the token. No key or other code has that address, and a delegated call to a token reverts.
A model's review found the exception: `eth_call` takes any sender, so a sponsor that passed on a client's `from` would have accepted a forged payment. A transaction's own call is therefore never trusted.

The RPC server ran short calls of tokens on its I/O threads, because they ran no code. It now leaves these functions to its query threads.

The key is tried first, even if the signer has code: an account that has delegated under EIP-7702 still has its key, and its code may lack ERC-1271.
The answer must be the whole word `0x1626ba7e00…`. With four bytes, a contract that echoes its input would accept everything, because the magic value is the selector.

## Gas

A recovery costs the 36,000 of this chain's `ECRECOVER`, and counts as computation in the drain time. As ordinary token gas, which counts once, a flood of failing permits would have been half as expensive as one of `ECRECOVER`.
An authorization's nonce is never deleted, so it always pays for a new key. `DOMAIN_SEPARATOR()` costs 4,132 gas, because some callers give it only 5,000.

The emulation must replay a real transaction within that transaction's gas limit, at Ethereum's prices. Decoding the name from seven cold slots to hash it takes 14,700 gas for the reads alone, so nodes show its hash in one slot.

`benches/gas.rs`, with a loop of calls that fail after the recovery, in million gas per second. The machine was shared, and the execution crate was built at optimization level 1.

| Call | Charged | Counted as load |
|---|---|---|
| `ECRECOVER` | 1,029 | 2,054 |
| A token, with a key's signature | 1,173 | 2,251 |
| A token, with a contract's signature | 1,180 | 2,268 |

So a flood of them buys less time than one of `ECRECOVER`.
