# STUCK-91: `--relay` never delivered a backlog over a link with little bandwidth

Found by a model tester of [STUCK-85](STUCK-85-slow-link-never-relays.md)'s fix, with `4-relay-of-a-backlog-on-a-narrow-link.mjs`.

**Symptom.** With dead relayers, 2,048 waiting payments and a link of 500 kbit/s, `status --relay` of the first one exited 3.

**Cause.** Every attempt asked for 2,048 entries, whose hedged copies exceeded the request timeout of 5 s.

**Fix.** A failed attempt divides the count by 4, and progress doubles it again.

**Test.** `relaying_asks_for_fewer_entries_after_a_failure` timed out with a constant count. The case ends in 37 s on a loaded machine.

**Cost.** After failures of another cause, the next deliveries are smaller than they could be. One entry must still pass the link within 5 s.
