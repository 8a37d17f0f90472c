# WRONG-23: the audit ended before a confirmed withdrawal

**Found by** a failure of the test "the quick start" in CI, on work that did not land. A model that read the code named two suspects.

**Symptom.** The test withdraws and then audits, and expects "2 sent, 2 executed". The run's log kept only the test's name, so its
actual output is unknown, and we cannot prove which cause it had.

| Suspect | Verdict |
|---|---|
| `findBasePort` reserved nothing | Not that failure: each suite of that run had its own range, below the ephemeral ports, and ran one file at a time. Fixed anyway, because files now run side by side. A listener marks each block, as in Rust |
| The audit took its height from the first f+1 validators | Reproduced |

**Cause.** f+1 answers include one correct validator, but not one that is up to date. A validator with a slow disk applies blocks late and still answers
queries at once, which fits a run with five suites on one disk. The audit then reports a message as open that the user has just seen executed, and
`--require-resolved` passes although a confirmed message is open.

**Fix.** `BaseClient::fetch_confirmed_state` waits for every validator, since the confirmation came from one of them. If one stays silent for 3 s, it asks the
others again, which by then have the block that they voted for, and takes the newest of both rounds. 2f+1 answers would not do: a vote precedes the block's application.
`registry` and `change` had the same mistake, and could draft against a registry that lacked the previous change.

**Test.** `confirmed_block_is_fetched_although_two_trailing_validators_answer_first` in `crates/base/tests/base/peers.rs`. With the old call it got height 103 after 104 was confirmed.

**Cost.** With a validator down, each of these commands takes 3 s longer.
