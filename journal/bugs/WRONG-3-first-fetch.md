# WRONG-3: a poll reported an executed payment as sent

Found by a model tester of 8b6a3d3 (history and RPC). `interlane_waitForOutcome` with `timeoutMs: 0` was almost never final on a node that does not host the destination.

**Cause.** It answered before the destination's first outcomes had arrived.

**Fix.** A call waits up to 1.5 s for those, even past its timeout, and keeps them for its further messages.

**Test.** A test in `rpc-outcome.test.ts`, which fails on 8b6a3d3. Both of the testers' cases `outcome-poll-never-final.mjs` pass.

**The remainder.** Without any answer the call still said `sent`, and so it did with an old answer, with one that was cut short by its returns, and if the
destination left the node during the call. Now `sent` needs a complete answer from the last 3 seconds. Otherwise the call gives -32002 with the known steps, as
for a hosted chain that is not ready. "The outcome is unknown, and not `sent`, while no node of the destination answers" was seen to fail without that.

**Cost.** Such a poll takes a round trip to the destination. If no node of that answers, it takes 1.5 s and fails.
