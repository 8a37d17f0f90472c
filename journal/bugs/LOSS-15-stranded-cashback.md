# LOSS-15: the example shop stranded cashback

**Found by** a model tester of `8b6a3d3`'s connectors, with the case `connectors/shop-cashback-stranded.mjs`.

**Symptom.** After the manual's own `set-fees --new-key-gas 100,000`, each cashback ran out of gas and returned, and its callback ran out of
gas too. The shop held the value, and nobody could withdraw it.

**Cause.** The callback had 60,000 gas, and added a storage slot for the buyer's balance.

**Fix.** The shop allocates that slot when it sends, where the buyer's gas limit pays for it and a shortage reverts the whole purchase.
The callback then only changes a slot and logs 64 bytes, which fits 80,000 gas at the highest costs that governors can set.
A larger limit alone cannot work: a key can cost 1,000,000 gas, which is a callback's maximum. The cashback itself can still run out of
gas on the rewards chain, and the buyer then withdraws it from the shop. [LOSS-12](LOSS-12-repriced-calls.md) covers a raise in flight.

**Test.** `shop_credits_a_returned_cashback_at_the_highest_gas_costs`, which failed with the old contract.

**Cost.** A purchase needs 20,000 more gas, and a buyer's first one a further key.
