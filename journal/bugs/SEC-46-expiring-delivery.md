# SEC-46: a delivery that was about to expire displaced a recent one

A model tester gave the lead, from reading. It was reproduced in the validators' simulation with 10 ms of latency, and not tried on real processes.

**Symptom.** Validators acknowledged a delivery and never posted it, if somebody then sent the same range under the oldest header of the proof window.
That worked at two of five points of a block's interval. It needs messages that were committed a whole window ago, such as a late withdrawal.

**Cause.** A delivery supersedes those under newer headers, because it is finalized no later. Validators admitted one up to the last block of the window.
If the next block was already proposed, its commit dropped that delivery before any proposal could take it.

**Fix.** Validators admit only headers in the newest three quarters of the window, and keep them for all of it. Correct relayers stay within 3/8.
Superseding only under an equal header was rejected: during a backlog, every relayer's copy of a range would then take space in the pool.

**Elsewhere.** By reading only: a batcher also admits and keeps up to one age, half of the window, but what it has cut stays valid. So a waiting delivery
can be displaced only until the next cut, or while the chain's gas window is full. Its relayer then times out and takes the next route, which ends at the validators.

**Test.** `delivery_whose_header_is_about_to_expire_does_not_displace_a_recent_one`, which failed before the fix.

**Cost.** A client whose proof is older than about 25 s, by default, gets a refusal and needs a new one. The limit was about 33 s.
