# STUCK-80: the Rust client signs a submitted nonce again during a stall (open)

**Found by** `one_url_proves_a_replacement_among_many_blocks`, which failed once on an overloaded machine. A model that reviewed the test's repair asked for this record.

**Symptom.** A loop signed and submitted transfers without waiting for them. One got "nonce too low: expected at least 80, actual 73".

**Cause.** A reservation lasts one retry interval, 1.5 s by default. After that the client takes the lower of two endpoints' pending nonces, and during a stall
only the nodes that received a transaction count it. Every signature has its own entropy, so no payment is lost silently: one of the two transactions is refused or reported as replaced.

**Not attempted.** Believing one endpoint's higher nonce would let it leave a payment that executes at an unknown time. The client would have to remember its
submitted transactions and ask for each, as the SDK does since [PAY-21](PAY-21-nonce-reservation-expires.md).

**Tests.** `a_submitted_transaction_keeps_its_nonce_while_ordering_stalls` is expected to fail. The test that showed the bug checks something else, and now counts its own nonces.
