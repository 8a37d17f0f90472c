# SEC-48: a rollup raised another's price with a fee that came back to it

Found by a model tester of KNOWN-10's fix, `38acfaf`, with `1-reward-of-forwarded-fee.mjs`.

**Symptom.** A rollup's owner sent a call with 54 KiB of payload, which forwarded its fee back, and relayed it for the reward. The destination's load rose by at least
3,040,000 gas, and its fee account received the fee of 58,162. The ratio was higher before that fix.

**Cause.** The relayer's share is of the whole fee, so it took nearly all that the call could not forward. That fix still counted it as paid.

**State.** Open, as a case of [KNOWN-10](KNOWN-10-cheap-floods.md), whose README row and expected failures cover it. Leaving the reward out of the load would only have
completed a fix that was reverted for [STUCK-75](STUCK-75-forwarding-flood.md), so it was not built.

**Closed in rules version 4** with [that issue](../decisions/forwarding-price.md). The test is `a_sender_that_forwards_its_fee_and_takes_the_reward_raises_the_price_only_by_what_the_chain_earns`.
