# KNOWN-10: cheap floods, and a corrupt destination's price

**Found** in the journal's own admissions (`base-fee.md`, `message-fees.md`), which a model tester of 8b6a3d3 collected. One fix was built and reverted.

A script flooded one rollup of a devnet for 10 s at a time, and timed transfers with a priority fee. It ran once, on four cores of an overloaded machine.

| Load | Transfer p50, maximum (ms) | Base fee afterwards |
|---|---|---|
| None | 300, 381 | The minimum |
| Up to 6,000 transfers a second with unused gas limits of 16,000,000 | 391, 517 | The minimum |
| Up to 1.6 billion gas a second of `GAS` and `POP` | 1,058, 2,106 | The minimum |

A second script ran each flood for 20 s at a tenth of the default target and a minimum of 1,000, and timed transfers and payments **without** a priority fee. It ran once, on a loaded machine.

| Load | Transfer p50, maximum (ms) | Payment to the other rollup | Base fees afterwards | Gas paid, at the minimum |
|---|---|---|---|---|
| None | 283, 291 | 524, 568 | 1,000; 1,000 | |
| Unused gas limits | 281, 318 | 571, 594 | 1,000; 1,000 | 0.6 billion |
| Callbacks that send, 62,000 messages | 280, 310 | 568, 597 | 1,405; 1,000 | 3.1 billion |
| Chains of hops, 2,000 messages | 282, 295 | 566, 573 | 1,179; 1,202 | 0.6 billion |
| `GAS` and `POP` | 462, 762 | 677, 920 | 3,462; 1,000 | 12.4 billion |

Every transfer and payment executed. The brief allows a delay or a refusal and promises no price, so these facts are in `docs/reference/fees.md`. Chains of hops are still open.

| Item | Verdict |
|---|---|
| Simple instructions; unused gas limits | Reproduced: at the default target the price does not rise. A matter of speed: the flood pays for what it uses, and a lower target prices the first. Pricing declared gas would let anyone raise the price for free |
| A callback's sends | Reproduced: they raise the source's price and not the destination's. A matter of price: that rise ends the flood, and the channel's bucket and the destination's window bound it meanwhile |
| Chains of hops | Reproduced: they raised two chains' prices for a fraction of the gas. **Open**, see below. The alternative, counting only what a hop keeps, lets a flood close a channel at a constant price |
| A window for each batcher | A matter of speed, and not measured. A window only delays, the wait grows by at most one for each of the rollup's batchers, and the cap on uncommitted input bounds it |
| A corrupt destination's price can take a sender's whole gas limit | Follows from the design, see below |

**Chains of hops.** `docs/reference/fees.md` used to say that nobody can raise a price without paying it. But a forwarded fee counts on the chain that forwards it and again on the next.
Two tests are expected to fail:

| Test | Gas paid | Gas counted |
|---|---|---|
| `a_chain_of_hops_raises_prices_only_by_the_gas_that_it_has_paid` | 2,075,412 | 2,035,015 and 521,000, on two chains |
| `hops_that_return_to_a_chain_raise_its_price_only_by_the_gas_that_they_have_paid` | 2,091,172 | 2,264,823, on one chain |

So "raises another chain's price only by what it pays" in `docs/reference/promises.md` holds for each message, and for each single chain that a route visits once, which the first test asserts.
It does **not** hold for a chain that the route visits again, nor if a corrupt rollup's call forwards its fee back to that rollup ([SEC-48](SEC-48-reward-of-forwarded-fee.md)).

One price cannot meet both goals. A call takes its whole gas from its channel's bucket and its destination's window, and that chain may keep 1/64 of the fee or less.
So under such a flood either the base fee stays constant, or it rises by gas that was not paid to that chain.

| Option | Verdict |
|---|---|
| Count only the kept part | Keeps the promise, but the flood closes the channel at a constant price |
| Count only the kept part, and price each channel by a drain time of its own | Built as `38acfaf`, and reverted: a flood on several channels raised no price ([STUCK-75](STUCK-75-forwarding-flood.md)) |
| Count a route's first visit of each chain | Not built. It needs a new field, and a corrupt rollup that gets the fee back starts a new route |
| Charge a forwarding call a multiple of the fee | Not built. It breaks contracts with fixed gas limits |

**The destination's price.** A sender loses at most the gas limit and price that it signed, as to any contract that it calls. An estimate signs
twice the present fee (`an_estimate_holds_until_the_destinations_price_has_doubled`), and a higher price reverts and keeps the gas. It needs a lying
quorum, which can also keep the message's whole amount. Two bounds were analysed:

- Limiting a committed drain time by the declared gas of its input. The rollup receives its own fees, so it can order that gas within seconds.
- Capping the price at a multiple of the minimum. A call of 8,000,000 gas fills a transaction at twice the price already, and above the cap floods would be cheap.

**Closed in rules version 4** by a [price of forwarding](../decisions/forwarding-price.md). Both tests now pass.
