# Wallet lists

**Problem.** The explorer and the Rust client each had their own list of a wallet's messages. They ended at 400 and at 100 ([WRONG-71](../bugs/WRONG-71-wallet-list-ends.md)), could omit a recipient's newest payment
([WRONG-64](../bugs/WRONG-64-recipient-list-order.md)), and lacked a sender's undelivered payment once its block was pruned ([WRONG-70](../bugs/WRONG-70-pruned-undelivered-payment.md)).
The difficulty is that a list is in the order of sending, while a destination indexes a recipient in the order of delivery.

**Options.** They were judged by reading, and only the last was built.

| Option | Objection |
|---|---|
| Order received payments by their delivery | Paging is trivial, but the payments of one source block interleave arbitrarily across destinations, and sender and recipient see different orders |
| Index recipients on the source too | A write for every payment, and existing history would lack it |
| Raise the limits | The last page of a list of n costs n proofs, and there is still an end |
| Read each index back to the oldest listed sending | After a relayer outage it reads the whole delivered backlog, unproved, at 100 entries a request |

**Choice.** The last, once, in the Rust client. The explorer passes in its cache of proved statuses.

- A step names its transaction's index in the block. Two endpoints agree on it, or the receipt's proof shows it, so the order is total and no endpoint chooses it.
- A delivery is never before its sending, so its time is an upper bound, and tells when an index has been read far enough.
- A channel is ordered, so a proved message bounds all lower nonces of its channel. In the unit test, the newest 2 of 100 late deliveries take 2 lookups.
- An index is read again with four times as many entries while it is too short, up to 12,800 beyond the limit. Past that the list says that it may be incomplete. An endpoint with a disproved entry cannot ask for more.
- A cursor holds the last position and, for each chain, the block below which its index continues. It is the highest that an endpoint reports, so a false one only costs reads.

**Cost.** A wallet's `status` now reads every chain's channel counters, and up to 16 backlogs. A page boundary inside one block reads that block's entries again. An old undelivered payment is on the page of its age, and no longer always on the first.
