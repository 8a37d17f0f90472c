# One identity for a payment

## Problem

Black-box tests of 0.4.0 on a devnet found three ways to lose track of a payment:

- The first endpoint reported the wallet's nonce plus 1, or belonged to another chain. `send` timed out, `status` knew
  nothing, and the user sent again. The second payment filled the gap and released the first.
- Four concurrent identical commands, five times, gave 20 exits of 0 and 13 to 19 payments. Signatures were deterministic, so
  two commands produced one transaction, and each was shown its valid receipt.
- With the sequencers stopped and one `send` stuck in a pool, `withdraw --force` signed the nonce after it, paid the ledger's
  fee and was skipped.

`client-verification.md` had listed the first two as accepted limits. All three have one cause: the client had no notion of
what is known about a transaction once its bytes have left.

## Decision

A payment is one signed transaction, and is *finalized*, *replaced* or *unresolved*. No answer of a node moves it out of
*unresolved*: a node that refuses or drops the bytes still has them. So whatever can be checked is checked before they leave
(the revert, the proved balance, the stateless rules). For the same reason the gas of the ledger's `forceTransaction` is
computed locally, since `eth_estimateGas` would disclose the signed transaction inside it.

The price: a transaction that nodes refuse for good after those checks, as when concurrent sends overspend, waits for the
whole timeout. The error then quotes the refusal.

### Unique bytes

| Option | Extra gas, from the schedule | Drawback |
|---|---|---|
| A random access-list address | 2,400 | |
| 16 random bytes after the call data | About 400 to 640 | Only for callees that ignore them |
| Random low digits in the deadline or the fee cap | 0 | No deadline to vary with `never`; a higher cap needs a higher balance |
| Entropy in the ECDSA nonce (RFC 6979's additional input) | 0 | Needs the raw key |

The Rust client always has the key, so it uses the last. Cancellations stay deterministic on purpose: a repeated `cancel`
finds the receipt of the earlier one.

### The nonce

A nonce that is too high leaves a transaction that executes at an unknown time. One that is too low only loses a race. The
errors are not symmetric, so the client takes the lower of two endpoints' pending nonces, and at least the proved one. A
report counts only with a valid account proof from the same endpoint, which excludes other chains and networks.

Using only the proved nonce is simpler, and was the first design. It was dropped unbuilt, because it would lose every race
against another tool that keeps the wallet busy. Forced transactions do use it, as they cannot wait for a pool.

### Replaced

Concurrent commands must sign again when they lose, and a false "you lost" makes them pay twice. So this is the claim that
needs the most evidence.

| Option | Result |
|---|---|
| Every endpoint denies the receipt (0.4.0) | One dead endpoint blocks it, a lone endpoint is believed, and a pruning node never denies |
| A majority, at least two, each proving the nonce used and then denying the receipt | Built. With the default four endpoints it includes two verifiers |
| The receipt proof of another transaction with the same sender and nonce | Built, as the only way with one URL. History has no index by nonce, so candidates come from the sender's newest 32 messages |
| An index by sender and nonce | Would make the proof complete, for one more index entry per transaction. Not built |

A node that prunes answers 4444 for every unknown hash. That counts as a denial if its earliest block is not after the first
block that could hold the transaction, which the identity records. The first draft asked `interlane_getTransactionProof`
for the denial. Reading the server showed that it also answers 4444 for a receipt that exists but whose commitment no
validator serves, which would have been a double payment. It now asks `eth_getTransactionReceipt`.

### The command line

The transaction is written and synced before submission, and locked while its command lives. Signing and recording took
6 to 9 ms in three traced runs. An unlocked record therefore belongs to a command that timed out or died.

An identical command that finds such a record could pay again, refuse, or resume it. Paying again is the original fault.
Refusing breaks `until interlane send ...`. Resuming keeps "one exit 0, one payment", so it was chosen. It is wrong only for a
user who saw the payment elsewhere and wants a second equal one; the command says what it does, and stops doing so once
`status HASH` or `resume` has shown the outcome, or an hour has passed. `status` at first held the record's lock during its
search, so a repeated command would have skipped the record and paid again. It now only reads it.

## Sibling search

Every call of an endpoint in the client, and the commands `relay`, `registry` and `audit`, was read.

| Answer | Before | Now |
|---|---|---|
| Gas estimate, revert, `eth_call` | One endpoint | Two equal answers or the median of three |
| A refusal | Any one endpoint's outranked the others' unavailability | Two, or repeated for 3 s |
| Balance, registry, consumed count | One valid proof, up to a minute old | The newer of two |
| "This hash is a pending message" | One endpoint; the claim also hid the hash's real receipt | Proofs first, then two equal claims |
| "Unknown hash" | One null if the others failed; also said of pooled transactions | Two nulls; pools and local records are searched |
| A wallet's messages | One endpoint; other wallets' real messages passed | The union of two, filtered by proved content |
| `channels`, `supply` | One endpoint of any chain | Medians, from endpoints that name the right network and chain |
| The supply's list of chains | The network file | The proved registry |
| An accepted delivery or transaction | One endpoint | Two |
| An invalid proof while waiting | Ended the wait with an error | Retried |
| The asset list, when printing a result | Its failure hid an executed payment | A warning |
| A symbol | The genesis, although an added asset may share it | The current registry |
| A name that is another chain's id; an asset named like a unit | The first match | Refused |
| A deadline, with a slow clock | The local clock | The later of that and a proved header |
| `registry`, `relay`, `audit` | Certified headers, the newest of f+1 validators | Unchanged |

On a devnet, three rounds of four concurrent identical commands gave 12 exits of 0 and 8 payments with 0.4.0, and 12
payments now. `relay --message` for a transaction with 185 messages cleared the channel once per message, in 170 s; it now
does so once, in 1.7 s (one run).

Still believed from one endpoint: times, revert reasons and follow-on ids, and so the order of a wallet's list. False times
can push a newer message past `--limit`. With only two endpoints that differ, an estimate or a counter is the higher one.
