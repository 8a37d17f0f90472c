# SEC-26: a batcher stopped its rollup's transactions with false previews

**Found by** a model tester of the core of 8b6a3d3. The preferred batcher ordered nothing, and announced the transactions in
previews of invented slots. None of 5 transfers finalized in 30 s.

**Cause.** The resubmission timer reads the speculative state, and a preview that never came true had no consequence for its sender.

**Fix.** A preview records its sender. It is false if, within its epoch, it expires, the base layer passes its slot without its
batches, or the leader replaces it. The chain then drops and ignores that sender's previews for 60 s. The state rolls back, and the
existing timer changes the batcher. A second timer in the pool, which the tester suggested, would have left the other nodes refusing
a client's retry as a speculatively used nonce. Previews that were far ahead of a lagging base feed blame nobody, nor do reorgs and
epoch changes.

**Tests.** `a_batcher_that_only_previews_transactions_is_replaced`, seen to fail without the fix;
`only_a_false_preview_bans_its_sender_and_the_ban_ends`; `a_lagging_base_feed_bans_no_sender`. In
`base_input_replaces_a_preview_of_the_same_slot`, the surviving preview now has another sender than the false one.

**Case.** The tester's `2-batcher-previews-suppress-resubmission.mjs` exits 0. Transfers take 2.1 to 3.2 s.

**Cost.** A lying batcher can cause that delay about once a minute. A correct batcher that forwards a lying leader's slot is ignored
too; its rollup then executes only what the base layer has.

A batch's wait also returned on a false preview; see `PAY-29-speculative-hash-not-pooled.md`.
