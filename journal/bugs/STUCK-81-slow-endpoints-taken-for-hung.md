# STUCK-81: the Rust client took slow correct endpoints for hung ones

**Found by** `one_fast_liar_decides_nothing`, which failed once on a loaded machine with "no two endpoints give the same answer".

**Cause.** An endpoint whose last answer took 2 s counts as hung, and is awaited only for one hedge delay once two others have replied. If every correct endpoint was that slow,
a fast liar and the first correct reply ended the wait. In the test, the second correct reply was due at the same time as that delay, and won only on an idle machine.
The result was an error, never the liar's answer.

**Fix.** If an endpoint that has replied took a second or more itself, the others get the usual second. The SDK counts an endpoint as hung only after a timeout.

**Test.** `slow_endpoints_are_awaited_once_an_equally_slow_one_has_answered` has correct replies 200 ms apart, and fails without the fix. The first test is unchanged.

**Cost.** A query that already took a second can take one more if another endpoint hangs.
