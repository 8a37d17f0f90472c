# KNOWN-10: cheap floods, and a corrupt destination's price

**Found** in the journal's own admissions (`base-fee.md`, `message-fees.md`), which a model tester of 8b6a3d3 collected. Nothing was changed for it.

A script flooded one rollup of a devnet for 10 s at a time, and timed transfers with a priority fee. It ran once, on four cores of an overloaded machine.

| Load | Transfer p50, maximum (ms) | Base fee afterwards |
|---|---|---|
| None | 300, 381 | The minimum |
| Up to 6,000 transfers a second with unused gas limits of 16,000,000 | 391, 517 | The minimum |
| Up to 1.6 billion gas a second of `GAS` and `POP` | 1,058, 2,106 | The minimum |

| Item | Verdict |
|---|---|
| Simple instructions; unused gas limits | Reproduced: the price does not rise. A matter of speed: every transfer executed, and the flood pays for what it uses. Pricing declared gas would let anyone raise the price for free |
| A callback's sends; chains of hops | A matter of price, by reading. Each unit of gas is paid to some chain, and the channel's bucket and the destination's window bound the delay as for any message |
| A window for each batcher | A matter of speed, by reading. The wait grows by one window for each of the rollup's batchers, and the cap on uncommitted input bounds it |
| A corrupt destination's price can take a sender's whole gas limit | Follows from the design, see below |

**The destination's price.** A sender loses at most the gas limit and price that it signed, as to any contract that it calls. An estimate signs
twice the present fee (`an_estimate_holds_until_the_destinations_price_has_doubled`), and a higher price reverts and keeps the gas. It needs a lying
quorum, which can also keep the message's whole amount. Two bounds were analysed:

- Limiting a committed drain time by the declared gas of its input. The rollup receives its own fees, so it can order that gas within seconds.
- Capping the price at a multiple of the minimum. A call of 8,000,000 gas fills a transaction at twice the price already, and above the cap floods would be cheap.
