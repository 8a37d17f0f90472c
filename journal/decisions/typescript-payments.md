# Payments and endpoint selection in the TypeScript package

## Problem

`sendMessage` was viem's `writeContract` over viem's `fallback` transport, and only the outcome was proved. We put a proxy in front of
the first endpoint and gave it eight faults. With 0.4.0's package, six of the eight payments failed: a nonce one too high, a stale node,
another chain's URL, a dropped transaction, a false refusal, and false gas figures. In the first case the transaction waits behind a gap,
and the wallet's next payment releases it. With a hung endpoint the test took 46 s. Eight concurrent equal calls also failed.

## Identity

| Option | Verdict |
|---|---|
| The hash | A browser wallet can fail before it returns one, or sign the call again under another |
| Sender and nonce | Two equal calls that read one nonce are the same bytes, and both callers are told of one payment |
| Entropy in the signature | Signers are external |
| 16 random bytes after the call data | Chosen. The gateway ignores them, for 256 gas. They survive a wallet's second signature, so the payment is found among the sender's messages |

After the bytes have left, no refusal is believed, because the refusing node has the bytes. So the usual causes of one, a revert and a
low balance, are ruled out before signing. The price is that a rarer honest refusal ends only at the timeout, as `PaymentUnresolvedError`.

`sendMessage` still returns at admission, because programs send many payments before they wait. It signs again only before it has
returned a hash, and only once the first transaction can never execute. A race that is lost later is a `PaymentReplacedError`.

We considered resubmitting a sender's lost lower nonces together with each new payment. That would revive a payment which the user has
given up on and repeated, so a reservation expires instead, and the repetition takes the lost payment's nonce.

## The transport

Most `eth_` answers have no proof, so two endpoints must agree. Three cases needed more:

- Honest nodes differ on `latest` for a moment. A second round names the agreed block.
- viem asks for a receipt again only after a new block, and an idle chain makes none. Two lagging nulls could then hang a wait, so null
  needs a majority and no contrary answer. This was found by reading viem, not by a failure.
- A filter lives on one node. Emulating filters would be one more cursor to get wrong, and viem falls back to `eth_getLogs` when
  they are refused, so they are refused.

## Hedging

Cross-rollup payments on a three-rollup devnet of 0.4.0's nodes, with `npm run time-faults`, in ms. The machine's load average was 20 to 56 on
32 cores, so differences under 100 ms are noise. Each figure is from one run, and omits the first payment. "Before" is the slower of two
payments, and the others are the median and maximum of nine.

| Node | Before: paused | Before: dead | First version: paused | Final: paused | Final: dead | Final: running |
|---|---|---|---|---|---|---|
| Source operator | 35,273 | 605 | 685 (5,236) | 622 (665) | 603 (645) | 627 (905) |
| Destination operator | 5,779 | 629 | 604 (652) | 606 (716) | 594 (630) | 651 (720) |
| One verifier | 5,105 | 574 | 561 (604) | 640 (671) | 677 (873) | 625 (697) |

The first payment with a paused node took 675 to 773 ms, against 5.5 to 45 s.

The first version's 5,236 ms is one request timeout. We did not capture the request. The likely cause is that a second endpoint failed once,
which left a majority out of reach without the hung one; a mock test now covers that case. Queries for which two replies are safe now skip endpoints
that are known to be slow. Agreement does not: among two endpoints, skipping the slow one would leave the liar alone. The same run had a median of
1,138 ms with the source operator dead, which we also did not explain. A notification from a node that is ahead of those that are read would cost
the 1 s polling interval, so reads now follow a notification after 100, 200 and 400 ms.

## Sibling search

| Kind | Searched | Found |
|---|---|---|
| Answers from one endpoint | Every request in `src`, and what viem sends for a transaction | Nonce, estimate, fees, all transport reads, a stale balance or registry, a lone null for an outcome, `describeMessage`'s status and content, and a dropped relay. A URL listed twice would have agreed with itself |
| Errors after admission | Every `await` after a signature | Refusals, transport errors, a wallet's failure, an abort, and the gas estimate of `forceTransaction`, which shows nodes the signed bytes. A forced transaction behind a nonce gap paid the ledger for nothing |
| Typed values | Every public parameter | No checksum check of `getBalance`'s address or an asset; unspendable recipients; a genesis symbol hid a later one that differs in case; a chain name that is another's id |
| Printed text | Every error message | URL passwords, and nodes' control characters |
