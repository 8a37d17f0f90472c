# LOSS-12: an activation repriced calls in flight

**Found by** a model tester of `8b6a3d3`, from a lead, with the case `leads/activation-reprices-calls-in-flight.mjs`.

**Symptom.** A network of 0.4.0 activated rules version 2 under load. 7 of 686 calls reverted, and 15 refund callbacks ran out
of gas. A callback runs once, so the contract kept those refunds and never credited its users.

**Cause.** A block built one EVM with the gas costs of its anchor. A message's gas limit is fixed at its send, where `ECRECOVER` cost
3,000 gas, and it then ran where it cost 36,000.

**Fix,** in rules version 3. Gas costs are now a property of the running call (`GatewayState::gas_costs`), and no longer follow from
the version in five places. A message of version 1 is one without terms, so its call and its callback get Ethereum's costs with no new field.
Version 2 replays as it did, so a network on version 1 goes directly to 3.

**The same mistake elsewhere.** `set-fees` reprices keys, code and logs while messages are in flight.

| In flight at a raise | Result | Decision |
|---|---|---|
| A callback | The refund is never credited | Fixed. The send stores the three costs in the unused 192 bits of the slot that awaits the return. The callback pays the lower of each. A message of version 2 stored none, and gets the lowest |
| A call | It reverts, and an order that was valid at its send is lost | Fixed later. The message's terms carry the number of fee changes at its send, and the call pays the lower of each cost then and now. A corrupt source can forge the number, but gets no less than the lowest governed costs, and could already omit the whole fee |

**Rejected.** Running every callback at the lowest costs needs no state, but lets any contract add keys at 20,000 gas whatever the governors set.

The number is encoded only for a call whose destination has raised costs, so a network with the default ones keeps every byte and leaf. Its flag is a bit
that versions 1 and 2 refuse, so they replay unchanged. A flag in the release index was rejected, because version 2 accepts any value there.
A grace period after a raise was rejected too: a frozen destination outlasts any.

**Tests.** `call_pays_the_lower_of_the_gas_costs_at_its_send_and_at_its_delivery`, which fails with the fix disabled, a vector that Rust and TypeScript share, and `gas_costs.rs` in `crates/execution/tests/execution`. Its two tests of version 3 failed without the fix, and the third pins version 2.
The first version of the callback test failed with the fix too, because 70,000 gas did not cover the script runner's own storage reads.

On a devnet with raised costs, the SDK and the command line proved both an executed and a returned call with the number.

**Cost.** Four bytes for each call to a chain with raised costs. A delivery of a version 1 call rebuilds the instruction table twice, which ends when the old escrow closes. It was not measured.
A contract whose fixed gas limit is too low for the new costs still fails for messages that it sends after the activation.
