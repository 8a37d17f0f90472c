# STUCK-80: the Rust client signed a submitted nonce again during a stall (partly fixed)

**Found by** `one_url_proves_a_replacement_among_many_blocks`, which failed once on an overloaded machine. A model that reviewed the test's repair asked for this record.

**Symptom.** A loop signed and submitted transfers without waiting for them. One got "nonce too low: expected at least 80, actual 73".

**Cause.** A reservation lasts one retry interval, 1.5 s by default. After that the client took the lower of two endpoints' pending nonces, and during a stall
only the nodes that received a transaction count it. Every signature has its own entropy, so no payment was lost silently.

**Fix.** As in the SDK since [PAY-21](PAY-21-nonce-reservation-expires.md), the client remembers the hash that it last submitted for each nonce. Before it signs such a nonce again, it asks every endpoint for that hash.

| Answers | Result |
|---|---|
| All return the transaction | The nonce is skipped |
| Some do | It is submitted to all. The nonce is skipped if two had it or two admit it, or if two admitted it earlier and none refuses it now. So one endpoint's claim leaves no gap |
| None does | The nonce is used again, which closes the gap of a lost transaction |

Keeping the bytes and always submitting them again was not built: it would revive a payment that every node had lost, at any later time.

**Tests.** `a_submitted_transaction_keeps_its_nonce_while_ordering_stalls` failed without the fix. `a_dropped_transaction_leaves_no_nonce_gap_whatever_one_endpoint_claims` failed in a build that believed one endpoint.
The test that showed the bug has its original workload again, and passed on a machine with a load average near 300.

**Cost.** The hashes of 65,536 nonces. A signature makes further requests only if the nodes offer a submitted nonce whose reservation has ended. With one URL, that is one lookup for each unfinalized transaction in each retry interval.

**Gaps in the first fix.** A model tester found these, and [STUCK-90](STUCK-90-sequential-nonce-lookups.md). Each test failed with its change disabled.

| Gap | Change | Test |
|---|---|---|
| With two URLs and one of them down, the nonce was signed again (`3-two-urls-one-down-signs-nonce-again.mjs`, which now passes) | The admissions of the first submission count | `a_stalled_transaction_keeps_its_nonce_if_one_of_its_two_endpoints_becomes_unavailable` |
| A refused rival replaced the held transaction's hash, so one duplicate led to more | The last hash that two endpoints admitted is looked up too | `a_stalled_transaction_keeps_its_nonce_after_a_refused_rival` |

**Still open.** If no node that holds the transaction answers, or only one of several has ever admitted it, it counts as lost. Skipping its nonce then could leave a gap, behind which a payment executes at an unknown time.
One of the two transactions executes, and the other's call reports that. `a_stalled_transaction_keeps_its_nonce_while_none_of_its_endpoints_answers_a_lookup` is expected to fail.
