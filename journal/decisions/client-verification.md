# What the client proves

## Problem

Every operator may lie, and operators serve RPC. A merchant who ships on a false `executed` loses goods although no
promise was broken on chain. A commitment has no list of executed messages to prove against: the consumed set is one counter.

## Options for proving an outcome

1. **The delivery's receipt.** It needs the destination's block and every header up to a commitment, which retention prunes.
2. **A status entry in the state trie.** One short proof, but state grows with every message for ever.
3. **The return queue.** Returns are appended in nonce order. So a message executed exactly if the consumed counter is
   past its nonce and two adjacent returns, or the queue's ends, enclose that nonce.

Option 3 was built. It reuses the delivery verifier, and an exhaustive test over five messages shows that no range of real
returns proves a false outcome. Receipt proofs exist too, for the step from a transaction hash to its message ids.

## Lies that a valid proof does not stop

| Lie | Answer |
|---|---|
| "I do not know this message" | Absence counts only after every endpoint was asked |
| A real proof of an old balance | The header must be as new as any that this client has verified, and within about a minute of the local clock |
| Accepting a transaction and dropping it | Resubmission through each other endpoint until there is a proved receipt |
| "Your nonce is taken", so that the user pays again | Believed only with a state proof of the nonce, and no receipt on any endpoint an interval later. The client never signs again by itself |
| Not answering | The next endpoint is asked after 500 ms |

Still trusted: the pending nonce and the gas estimate. A false estimate wastes a fee. A false high nonce leaves a signed
transaction that runs later, and the message's deadline bounds how much later.

`payment-identity.md` and `endpoint-selection.md` replace these answers, and remove that trust.

## Cost

`interlane balance` on a devnet with 41 chains and 2 assets reads 82 balances. Alternating runs, process start included,
on a machine with load average 160:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Verified | 57 ms | 42 ms | 62 ms |
| `--no-verify` | 40 ms | 34 ms | 38 ms |

That is about 0.2 ms per proof, so verification is the default. On the same devnet, one run each: `send` 559 ms, a send
that reverts and is returned 753 ms, `send --quote` 32 ms, `status` by wallet 32 ms and for an unknown hash 56 ms, `channels`
and `supply` 26 ms.

## What went wrong

The first version took each nonce from the node. Two concurrent identical sends would then be the same signed bytes, and
both callers would be told of one payment. The client now reserves nonces. Separate processes that share a key can still
collide: of three simultaneous `interlane send`, one failed after 3 s with the cause named and nothing sent.
