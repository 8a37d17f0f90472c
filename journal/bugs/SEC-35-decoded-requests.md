# SEC-35: requests without a key exhausted a node's memory

Found by a model, in the search of `search-peer-methods.md`.

**Symptom.** Twelve unsigned `PostChange` requests of 16 MB, from an unregistered peer, ended a validator under a memory limit of 6 GB. Four
`SubmitTransactions` with 1,390,000 empty chains took a sequencer from 22 to 758 MiB, and 1.2 s of CPU.

**Cause.** The quota of open requests counts encoded bytes, but a request waited for its thread decoded. An operation of 9 bytes takes about 30
times that in memory. The sequencer built a refusal for each chain.

**Fix.** A validator's requests wait as `Undecoded`, and are decoded on their thread, after any check of the sender. A change has at most 131,072
operations, which is read before decoding. A submission has at most 2,048 chains, as on rollup nodes, and so has an answer with channel proofs.
Afterwards the same requests took the validator to 164 MiB and the sequencer to 152 MiB.

**Tests.** `a_change_with_too_many_operations_is_refused_before_it_is_decoded`, and the end of `a_rollup_at_its_cap_refuses_transactions_and_delays_no_other`.
Both fail with the limits disabled. Two were added later, and not run without the fix:
`a_request_is_checked_before_its_malformed_bytes_are_decoded` and `an_answer_with_more_channel_proofs_than_chains_is_refused`. No test measures the memory of waiting requests.

**Cost.** One copy of each request to a validator.
