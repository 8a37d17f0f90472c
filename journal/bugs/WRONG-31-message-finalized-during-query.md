# WRONG-31: a pending message was null while its block was finalized

Found by a model developer, by reading (`search-node-answers.md`), and shown only in a test.

**Cause.** A query reads the finalized state first, and the speculative blocks later. A block that was finalized in between was in neither. Receipts had a fallback for that,
and messages had none. The window is longest in a batch of status queries, which share one state.

**Fix.** Both search the blocks that the history has gained since the query began.

**Test.** `a_message_that_is_finalized_during_a_query_is_found`, seen to fail without the fix. **Cost.** None.
