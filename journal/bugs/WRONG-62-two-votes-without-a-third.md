# WRONG-62: one lying endpoint decided counters and fee quotes, because two different votes did not wait for a third

**Found by** a model tester, on a devnet with three proxied endpoints of which one lied at once.

**Symptom.** `channels` exited 0 with 777 sent messages instead of 1, and `send --quote` with a maximum fee of 121 ETH instead of 80,688 wei. Either of these sufficed:

- The correct endpoints took 1.2 and 2.6 s.
- A correct endpoint that takes 150 ms had been paused during an earlier command. Its stored latency never fell, because each request to it was dropped after 25 ms.

**Cause.** After two replies, the last endpoint got 1 s, or one hedge delay if it was remembered as hung, even if the two differed. Callers then took the upper of two votes as the median.

**Fix.** While the replies are disputed, only a request's own timeout ends the wait. Its answer also corrects the stored latency.

| Caller | Before | Now waits for a third |
|---|---|---|
| `fetch_votes`: counters, supply, gas estimate, fee cap | The liar's value | After two different votes, or one vote and one refusal |
| `fetch_agreed_answer`: calls, unverified balances | The liar's value against one refusal; an error against one vote | After a vote and a refusal; after two different votes, once the 3 s of retries have passed |
| `find_agreed_answer`: times, revert reasons | An error | As `fetch_votes` |
| The SDK's `fetchAgreedResult`, for numbers | The liar's value, if the third endpoint had timed out before | In the last of its three attempts. Earlier ones take no median of two while an endpoint is outstanding |

The second and last rows retry first, because correct endpoints differ for a moment after each block, and a hung endpoint would cost 5 s each time.
The waits after a single reply are unchanged, so a payment can be forced while most endpoints hang.

**Tests.** Seen to fail without the fix: `two_different_votes_wait_for_a_slow_or_recovered_third`, `a_vote_and_a_refusal_wait_for_a_recovered_third` and
`a_recovered_endpoint_completes_an_agreement` in the Rust client; "two different numbers wait for a third endpoint that once timed out" and "numbers that differ for a moment do not wait for a hung endpoint" in `endpoints.test.ts`.
`a_momentary_difference_does_not_wait_for_a_hung_endpoint` guards the retries. Both of the tester's cases now give the true figures on real processes.

**Cost.** If the only two answering endpoints differ, as correct ones do under load, a hung third delays the query by its 5 s timeout. Equal votes wait no longer than before. STUCK-92 removed that wait for rising counters and close estimates.

**Limit.** If the third request fails or times out, the median of two still counts, because an error would stop a busy chain's clients whenever one of three endpoints is down. A false result then takes two faulty endpoints.
