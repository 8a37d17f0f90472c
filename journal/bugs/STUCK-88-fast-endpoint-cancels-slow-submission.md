# STUCK-88: a fast faulty endpoint kept a payment from the slow correct one

Found by a model tester of [STUCK-84](STUCK-84-slow-link-never-submits.md)'s fix, with `1-near-endpoint-blocks-slow-submission.mjs`. 8b6a3d3 does not have it.

**Symptom.** A chain had two URLs. The correct one had a round trip of 1.2 s, and the other refused or discarded each transaction at once. `send` exited 3, and the correct endpoint got no submission.

**Cause.** Each resubmission was one broadcast, which waits only 1 s for the last endpoint. The check of that endpoint's identity used up this second.

**Fix.** After the first attempt, each endpoint gets its resubmissions independently of the others, as it gets the polls for the receipt.

**Test.** `a_payment_reaches_a_slow_endpoint_although_a_fast_one_discards_it` timed out with the program from before the fix. The case pays in under 10 s, with a refusal and with a discard.

**Cost.** It caused [WRONG-65](WRONG-65-refusal-explains-timeout.md), which is fixed.

**Not changed or reproduced.** A delivery of `--relay`, and a cancellation's first replacement of gapped transactions, still wait only 1 s for the last endpoint.
A delivery needs no check of identity, but a new connection's handshake could use up that second.
