# WRONG-3: a poll reported an executed payment as sent

Found by a model tester of 8b6a3d3 (history and RPC). `interlane_waitForOutcome` with `timeoutMs: 0` was almost never final on a node that does not host the destination.

**Cause.** It answered before the destination's first outcomes had arrived.

**Fix.** A call waits up to 1.5 s for those, even past its timeout, and keeps them for its further messages.

**Test.** A test in `rpc-outcome.test.ts`, which fails on 8b6a3d3. Both of the testers' cases `outcome-poll-never-final.mjs` pass.

**Cost.** Such a poll takes a round trip to the destination. If no node of that answers, it takes 1.5 s and reports the source's steps with `isFinal: false`.
