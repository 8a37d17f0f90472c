# KNOWN-6: the fixes of findings 20 to 23 had no test

**Found** in the admissions of `independent-check.md`, which a model tester of 8b6a3d3 collected. These states last only moments
on a real network, so `crates/rpc/tests/missing_blocks.rs` puts a real server before a simulated node, whose time stands still
during a query.

| Finding | Test | Without the fix |
|---|---|---|
| 20: `submitted` although the nonce is used | `a_pooled_transaction_whose_block_was_skipped_is_not_reported_as_unknown` | The status is `submitted` |
| 21: a receipt without its messages, during a backfill | `a_backfilled_block_is_found_although_an_earlier_search_missed_it` | See WRONG-12 |
| 22: null for a pooled transaction of a skipped block | The test of 20 | The status is null |
| 23: the same transaction shown as pending | `a_pooled_transaction_whose_block_was_skipped_is_not_reported_as_pending` | The pool's copy is returned |

The other files of KNOWN-6 cover the rest of its items.
