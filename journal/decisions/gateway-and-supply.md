# The gateway inside revm, with nothing minted or burned

## Problem

revm gives a precompile no protection, and Ethereum burns its native asset on several paths. P5 allows neither a credit
without a debit nor a burn. For each question below only the chosen option was built.

| Question | Options | Choice and reason |
|---|---|---|
| Base fee | Zero; or pay it to the fee account | Constant 1, paid to the fee account. With zero, a wallet that offers no tip pays nothing |
| `SELFDESTRUCT` in the creating transaction | Disable the opcode; use Amsterdam rules; sweep the burn afterwards; never delete | Never delete: three lines that clear revm's "created in this transaction" flag. Disabling breaks contracts that forward funds this way, and Amsterdam changes gas costs. The price: such an address cannot be deployed to again |
| Rolling back a send | Keep the outbox in EVM storage; own checkpoints; a journaled counter | Sends wait in a list whose length is in transient storage, which revm reverts. They reach the outbox when the transaction ends, one for each surviving `MessageQueued` log |
| A recipient that returns the wrong selector | A wrapper contract; a checkpoint around the first frame | The checkpoint. A wrapper would pass on only 63/64 of the gas that the sender paid for |
| Data for `resend` | Store the payload; have the caller supply it | The caller supplies the fields, and their hash must be a returned id. One storage slot, written only after a failure |
| May a resent message be resent? | No; yes | Yes, each message once. Otherwise a stranger could use up the only attempt while the recipient still reverts, and an `ERC20Crosschain` transfer would be lost |
| EIP-7702 | Accept; refuse | Refuse. An authorization advances another account's nonce, which admission does not model |

Each block then compares the sum of its real balance changes with its credits minus debits, and fails otherwise. The
tests check it independently: after every block they sum the whole trie of four chains, plus the open messages.

## What went wrong

- alloy's `validate_words` option sounded like Solidity's check of dirty high bits. Static types ignore it, as its
  documentation says. A `send` whose `uint64` destination had a high byte set was truncated and accepted. The F17 test
  found it; the right option is `validate`.
- A failed callback lost its revert data, because a return's receipt always counts as a success.
- A new asset is credited to its issuer in the ledger's next block. An idle ledger has no next block, so estimating the
  issuer's first deposit would have failed for lack of funds. Simulated calls now issue too. Until that block, a proved
  balance still shows 0.
