# STUCK-92: under traffic, one hung endpoint of three delayed reads and payments by 5 or 10 s

**Found by** a model tester of WRONG-62's fix, which caused it. It was never released.

**Symptom.** With 30 payments a second, one paused endpoint and another 60 ms further away, `channels` and `supply` took 10 s.
While the price moved, payments of both clients took 6 s, and `send --deadline 4s` reverted. The explorer's search timed out on the counters, and listed no undelivered payment. Nobody lied.

**Cause.** Correct endpoints differ whenever a block falls between their answers, and any difference waited for the third endpoint's timeout.

**Fix.** Two different numbers need no third if a false one would be harmless:

- Gas estimates and prices that are within 1/16 of each other. They only set a transaction's maximums.
- Counters, if no answer of a later attempt is below any of an earlier one. Each attempt has a correct answer, so the result lies between two correct ones, as the median of three does. The Rust client repeats the query for 1.5 s, and the SDK uses its three attempts.

A third endpoint that is not remembered as hung is still asked and awaited as before WRONG-62.

The SDK first took the lower of two close prices. A model tester's liar then made `eth_gasPrice` lower than the base fee, because a node adds only 5.95% to it. It now takes the upper, as the Rust client does.

**Tests.** `close_votes_do_not_wait_for_a_hung_endpoint` and `rising_counters_do_not_wait_for_a_hung_endpoint` in the Rust client;
"rising counters and close estimates do not wait for a hung endpoint" in `endpoints.test.ts`. All were seen to fail, the Rust ones with the bound disabled. WRONG-62's tests still pass; one now sorts its votes, whose order changes in a repeated attempt.
On real processes, `channels` and `supply` now take 0.5 s, payments 0.8 to 1.9 s, and the explorer lists the payment. Both cases of WRONG-62 still give the true figures.

**Cost.** While the third endpoint is slow or hung, a liar can move an estimate or price by 1/16.
A hung third still costs its timeout if correct estimates differ by more, a counter falls, or one endpoint lags by more than the attempts last.
The Rust client then takes 1.5 s longer than before, also if the third is dead. The explorer's search then warns that it has not examined every undelivered message. Without that wait, one liar would decide.
