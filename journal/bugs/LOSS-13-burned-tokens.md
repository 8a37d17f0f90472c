# LOSS-13: ERC-7786 tokens were burned and never minted

**Found by** a model tester of `8b6a3d3`, from a lead, with the case `leads/crosschain-token-expiry-burns-tokens.mjs`.

**Symptom.** A token burned its amount and sent with `deliverBefore`. After an expiry, or a revert and then the deadline, the tokens
existed on neither chain, while `status` said `refunded`. An unmodified `ERC20Crosschain` lost a transfer to address zero likewise.

**Cause.** The gateway refunds value, but such a token's amount is in the payload. Without a callback, its only remedy is `resend`.
That is impossible after the deadline, and useless if every mint reverts.

| Option | Verdict |
|---|---|
| Let anyone resend an expired message | Rejected. An order or a price would execute after the deadline that its sender set |
| **Refuse a contract's deadline without a callback** | Built, with or without value: one wei would otherwise bring the loss back. A wallet has burned nothing and takes no callback, so it is exempt |
| Treat address zero as a mistyped address | Rejected. `transfer` refuses it, so users expect that here, and we promise that this contract works unmodified |
| **Recognize the payload of OpenZeppelin's bridges** | Built. It must decode as `(bytes, bytes, uint256)` with an ERC-7930 address of the source first. The recipient is converted as Solidity does, so one zero byte and a left-padded 32-byte address of a small number are refused too. STUCK-39 narrowed the match |

Both refusals are in rules version 3, and calls and estimates apply them under any version. Tokens that were already lost stay lost.

**Tests.** `contract_needs_a_callback_for_an_erc7786_deadline` and `erc20_crosschain_transfer_that_can_never_be_minted_burns_nothing`
in `crates/execution/tests/execution/contracts.rs`. Both failed without the fix, and both pin version 2.

**Cost.** A contract that sets a deadline and needs no callback must now ask for one. The gateway knows one application's payload.
Another application whose recipient always reverts still needs a callback of its own.
