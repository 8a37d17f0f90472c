# WRONG-48: in a stall, the refused transfer paid and the acknowledged one did not

Found by a model tester of PAY-43's fix, with `4-loser-overtakes-in-stall.mjs`.

**Symptom.** Two processes sent with one nonce during a pause of the sequencers. The first got an error, and in 3 of 24 rounds paid instead of the second.

**Cause.** In a stall a node holds an admission but refuses at once. The winner reached the second endpoint by hedging, after 275 ms, and the loser after 150 ms.

**Fix.** A refusal for a taken nonce ends the query. After 500 ms a new one starts at the first endpoint, so no hedge runs during the wait.

**Test.** "a transfer goes to the first endpoint, however slow, and waits before the next if its nonce is taken" in `transport.test.ts` now requires 400 ms, and failed before the fix.
The case passes, in one run of 12 rounds. So do PAY-37's case and PAY-43's cases 1, 2 and 4.

**Cost.** Such a refusal takes 500 ms, and a first endpoint that fakes one delays each transfer by that.

**Limits.** The order rests on timing, so a winner that is over 225 ms slower than the loser can still be overtaken.
