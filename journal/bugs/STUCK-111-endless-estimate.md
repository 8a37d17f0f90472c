# STUCK-111: an estimate for a trivial recipient never ended

**Found by** a model's review of tracing, which sent 9,000 random calls with extreme overrides to a devnet. The 324th got no answer.

**Symptom.** `eth_estimateGas` of a delivery, and so every simulated send, kept a query thread busy for good if the recipient used less than 64 gas.
Anyone could take all of a node's query threads that way, with a code override.

**Cause.** The search ends within a 64th of the sufficient limit. That was 0 here, and the midpoint of two adjacent limits is the lower one. A transaction's 21,000 gas had always hidden it.

**Fix.** The tolerance is at least 1.

**Test.** `the_estimate_for_a_recipient_that_uses_less_than_64_gas_ends_and_is_exact`. The fuzz target of simulated routes covers what peers can send.
