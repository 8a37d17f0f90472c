# STUCK-93: after one endpoint's pause, a single liar made the SDK's reads fail

**Found by** a model tester of WRONG-62's fix, on a devnet with three proxied endpoints.

**Symptom.** An endpoint that takes 700 ms timed out once and recovered. Then another gave false balances, and 8 of 8 `getBalance` calls failed with "no two endpoints agree".

**Cause.** Only disputed numbers waited for an endpoint that was remembered as hung. Other requests to it were aborted before it answered, which renewed that memory.

**Fix.** The last attempt of `fetchAgreedResult` and of `findAgreedValue` waits for it whenever two answers conflict.
An `eth_fillTransaction` without limits does not, because correct fills differ while the price moves, and the transport then repeats it with median limits.

**Test.** "an endpoint that once timed out completes an agreement" in `endpoints.test.ts`, seen to fail without the fix. The tester's case now gives 8 true balances.

**Cost.** If two endpoints differ in all attempts while the third hangs, the error comes after the request timeout instead of at once.
