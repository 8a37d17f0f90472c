# EIP-7702 delegations

## Problem

In a trial as a new user, a wallet that had received 5 USDC could not spend them, because it had no gas. Type 4 transactions had been refused, since an authorization uses another account's nonce
([gateway-and-supply.md](gateway-and-supply.md)). revm implements the EIP, so the work was in the assumptions around it.

## Assumptions that it breaks

| Assumption | What would have happened | Change |
|---|---|---|
| Only a creation writes code | The end of a block looked for code only in created accounts, so a delegation would have lasted one block | The database records the authorities |
| A code hash is never removed | A cleared delegation leaves zero, and a snapshot would have been refused for lacking the code with that hash | Zero names no code |
| Loaded code can be dropped and read again | A designator of the running block is not in the code store yet | It stays in the journal |
| A call whose caller is the origin is the transaction's own | That call is exempt from the price of a new key, so a delegated sender could have made hundreds of such calls | The transaction's recipient must be the precompile too. Under earlier rules both tests agree |
| An address with code has no key | The gateway would have refused a delegated wallet's withdrawal | A designator counts as a wallet |
| The gateway and the tokens have no real code | A wallet that delegates to one would have run its emulator, on its own balance | It runs nothing |
| Every account exists, for our database | revm would have refunded 12,500 gas for a new authority too | The refund follows the nonce and the balance |
| A transfer without input needs no EVM | The transfer path would have skipped the authorizations | It leaves type 4 to revm. The fuzz test between both paths now draws authorizations |

Earlier rules could not decode type 4. So under them it is still an invalid item that takes 21,000 of its batch's gas, `forceTransaction` of it reverts, and validators do not count it as paid.
A designator from a genesis stays an invalid instruction until version 4.

## Chain id 0

The EIP makes such an authorization valid on every chain where its signer has its nonce. That is worse here than on Ethereum: a wallet receives payments on rollups where it has never sent, and so has nonce 0 on most of the 40.
A stranger could then:

- repeat a payment whose signature the delegate does not bind to a chain, on rollups where the wallet never delegated;
- install a delegate's address that has other code there, or one that the wallet has since revoked;
- use an authorization that was signed for Ethereum, or for an imported rollup's old chain.

| Option | Verdict |
|---|---|
| Follow the EIP | It lets one signature pay on 40 rollups, which is why transactions without a chain id are refused |
| Refuse it in the pool only | A forced transaction or a lying operator would bypass that |
| Skip the authorization, as for a wrong chain id | The sponsor's call would succeed on a wallet without code, and a local EVM would replay another result |
| **The transaction is invalid, unless its sender is the signer** | The transaction's own chain id is then the signer's consent. Every executed transaction has exactly the EIP's effect |

The cost: a wallet that signs once for all chains must sign for each rollup instead. viem, ethers and cast use the chain's id by default. A bundler that accepts such an authorization learns of it only from its estimate of the bundle.

## Gas

An authorization costs every node a recovery without a hint, and can add two keys. `ECRECOVER` alone costs 36,000 gas here. But bundlers compute 25,000 locally, so the price stays, and the block's load counts it a second time,
like other computation. Signers are recovered with the senders, off the execution thread, and not at all when a block is read from the history. Admission counts a request's possible authorizations in its size.

## The pool

| Case | Handling |
|---|---|
| The sender authorizes itself | The transaction certainly uses two nonces, so the pool steps over both. Otherwise the pending nonce would give the wallet's next payment a nonce that is about to be used |
| A sponsor uses a wallet's nonce | Nothing is reserved, since that transaction may never execute. After its block, the authorities' nonces are read from the state, which closes gaps at once. The loser of a race is reported as superseded |
| The delegate spends the balance | The sender's timer already rereads the account, and drops what cannot pay |

Ethereum's clients allow a delegated account one pending transaction, so that one call cannot void many. That would stop a delegated wallet from sending a list of payouts, and a sender can already void its pooled transactions by spending its balance through another node.
So the first version had no limit. The review showed that a delegation needs no such race: one request had a delegation that moved the balance away, and 30 transactions with 660 authorizations each. All were admitted, and none paid.
A sender that has delegated, or has a pending authorization of its own, now has at most 256 signatures behind its next transaction. A sponsor's delegation of a sender with a full queue still voids that queue once.

## Review

Two models that had not written the change read it against the EIP. One also killed a node and wiped its disk, with a set and a cleared delegation in the state: all four nodes agreed, and the audit passed.
Their findings were the limit above and [Multicall3's nonce](standard-contracts.md). A test added afterwards activates version 4 on real processes.

## The import

A delegated wallet keeps its code and storage. So does the storage of one that has cleared its delegation: it holds the delegate's nonces, and without them old signatures would be valid again.
