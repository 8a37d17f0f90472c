# SEC-44: one validator made a replica serve blocks without their inputs for good

Found by a model tester of lying validators, with the case `1-one-validator-poisons-replica-page.mjs`. A replica behind that one had none of 7 final receipts until the upstream restarted.

**Cause.** A page starts at a checkpoint with only the records that one block changed, so another chain's first inputs cannot be checked there. Subscribers reject an incomplete page, but it stayed in the cache.

| Option | Verdict |
|---|---|
| Check against the chain's earlier record | Not built. No message proves an unchanged record at an old height |
| Take the page from f + 1 sources | Not built. A replica with an upstream has one |
| **Share a page for 10 seconds,** as other answers that can be incomplete are | Built |

A validator that keeps lying delays a page by 10 s each time that it is the first source to answer. Only a single lie was tried.

**Test.** `replica_does_not_keep_serving_a_page_whose_inputs_were_omitted`, seen to fail without the fix. Its first version passed without the fix; it lied to only one of the feed's subscriptions.

**Case.** The tester's case exits 0.

**Cost.** Followers that replay more than 10 s apart each cause a fetch, of which four run at a time.
