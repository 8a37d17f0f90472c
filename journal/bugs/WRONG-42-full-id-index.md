# WRONG-42: resolved messages filled the index of ids

Found by a model tester of large networks, with the case `2-resolved-entries-fill-message-index.mjs`. After 1,100,000 payments and a snapshot, the only unresolved message was unknown by its id.

**Cause.** The index took each queue from its oldest entry until it had a million, and the first queue could take all.

**Fix.** It finds where each queue's entries without blocks end, and takes the newest of them. Unresolved ones come first, by the retention's last sample, and queues share each part equally.
That does not depend on whether pruning or a snapshot removed the blocks.

**Tests.** `unresolved_entries_come_first_and_then_the_newest_of_each_queue`, and `resolved_entries_do_not_displace_an_unresolved_one_from_a_full_index`, which builds an index of
10 entries on a simulated node. Both were seen to fail with the old selection, from each queue's oldest entry, put back into `select_nonces`.

**Case.** The tester's case exits 0.

**Cost.** Beyond a million, the oldest entries are found only by channel and nonce. Each update copies the index, at most 4 MiB.
