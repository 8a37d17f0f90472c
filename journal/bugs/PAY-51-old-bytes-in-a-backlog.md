# PAY-51: an unchecked refusal of bytes that executed long ago (narrowed, open)

Found by [a model's review](../decisions/review-of-overload.md). While an address has a backlog, a node decides by hash. It remembered only the last 114,000 to 229,000 transactions of a chain since its start,
which is 4 to 8 s of the reference load on one rollup. Older bytes got -32005, and an application that then signs again pays twice. Reading the code showed a second path: a full admission queue refused
every hash that was not pooled, also in a single send.

**Fix.** A Bloom filter of 32 MiB holds the node's last 11 to 22 million finalized hashes. A match is checked like any transaction, so a false positive (under 3%) costs one check and changes no answer.
If the admission queue is full, a match gets error 4. After a start or a snapshot, the first refusal reads the last 10 minutes of blocks from the history, and nothing is refused by hash until that has ended.

| Rejected | Why |
|---|---|
| Search the history for each refusal | It reads a page of each of the index's runs, which costs more than the signature check that the refusal saves |
| Recover every sender, and compare its nonce | Estimated at 34% of the CPU at five times the capacity, and unbounded above that |
| Error 4 for every unchecked transaction | viem and ethers throw on it too, and must then ask for a receipt that never comes |
| Store the filter | A new format and a write for each checkpoint, for the minutes after a start |

**What remains.** Bytes that the node finalized over 11 million transactions ago, or over 10 minutes before its start, can still get -32005 while their address has a backlog or the queue is full.
No server can remove that. A transaction holds no time, so only its hash or its sender shows that it is old. The hash needs memory or a disk read for every transaction that the chain has ever had, and
the sender needs a recovery. Under unbounded load, a node with bounded memory and CPU must leave some request without either, and any answer but the hash is an error to the application. A node also
cannot know that another one has just admitted the same bytes. So a refusal describes its own call, and a client that has repeated a send asks for the receipt before it signs again.

**Tests.** `a_batch_of_an_address_with_a_backlog_recognizes_old_finalized_bytes`, `bytes_from_before_the_start_or_a_snapshot_are_not_refused_unchecked` and `a_full_admission_queue_does_not_refuse_finalized_bytes`.
`a_batch_of_an_address_with_a_backlog_recognizes_bytes_that_have_left_the_filter` is expected to fail.
