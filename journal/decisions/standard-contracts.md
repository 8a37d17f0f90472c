# Standard contracts at their usual addresses

## Problem

In a trial as a new user, viem's `multicall` failed, and a Safe had to be deployed by hand. The addresses come from three mechanisms:

| Contracts | Address from | Obstacle |
|---|---|---|
| Permit2, the EntryPoints | The CREATE2 deployer | None |
| Safe 1.4.1 | Safe's factory, which Safe's own key creates with a transaction for each chain id | No consortium can sign that |
| Multicall3 | A signed creation without a chain id | Such a transaction would be valid on all 40 rollups |

Safe's factory has the same 69 bytes as the CREATE2 deployer, so it is a second constant of the rules.

## Creations without a chain id

| Option | Verdict |
|---|---|
| Put the contracts in the genesis | It serves neither a running network nor an added rollup, and Permit2's constructor reads the chain id |
| Pin Multicall3's code hash in the rules | It serves one contract, and each further one would need a rules version |
| Accept the transaction if it is a creation with value 0 | A repeat still takes its fee from the signer, at 100 gwei. The signer needs 0.1 ETH on each rollup, and Multicall3's key has leaked. If governors raise the price of code, its fixed gas limit fails and uses the nonce for good |
| **A sponsor's transaction carries it** | The signer's balance is never touched, so nothing can pay twice. The sponsor chooses the gas |

Anybody can be the sponsor, so a failure must not use the signer's nonce, and the gas limit must be at least the signed one. A precompile cannot open a frame, so the handler replaces the transaction's first one.
That is why contracts cannot call the function. The RPC server runs short calls of the gateway on its I/O threads, so it had to learn that this one runs code.

A review noted that whoever has the leaked key could create other code at Multicall3's address first, which has happened on another chain, and that viem reads balances through it. So the rules reserve
nonce 0 of that key for the one published transaction. No other transaction, presigned creation or authorization can use it.

## Where the bytecode comes from

None is in the repository. The packages have four layouts: Hardhat's artifacts, a generated JavaScript class, a constant in a script, and a README. The command hashes every long run of hexadecimal digits instead of
parsing them, and knows only each contract's hash and salt.

Multicall3 and Permit2 have no package of their own with the deployed bytecode. viem's Multicall3 is another build, `@uniswap/permit2-sdk` has none, and two packages of predeployments have only runtime code.
Installing the five packages would bring their dependencies, so the tests download just their archives, as a user does.

## Alto

Alto 0.0.20 starts and estimates with its defaults. Its default safe mode validates an operation with a JavaScript tracer, which the nodes refuse.

| Option | Verdict |
|---|---|
| `revm-inspectors`' JavaScript engine | It has no limit on memory, so any client could end a verifier |
| Recognize Alto's script, and run a port of it | It would break with each release of Alto |

Neither would help. For EntryPoint 0.7 and 0.8, Alto expects the trace to end in an error `ValidationResult`, and looks that up in an ABI that has no errors. On anvil 1.7.1, which runs the script, it refused the same kind of operation with
`Encoded error signature "0x99410554" not found on ABI`.
With `--safe-mode false` a user operation executes, and the two further options that the trial needed are gone.
