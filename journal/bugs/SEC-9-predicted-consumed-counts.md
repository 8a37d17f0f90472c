# SEC-9: a skipped delivery blocked its channel's forced route

Found by a model tester of 8b6a3d3, of the execution part.

**Symptom.** Without sequencers, forced deliveries reached a block's cap on releases. Validators acknowledged the remaining
messages and never posted them.

**Cause.** Validators raised a queue's consumed count for each posted delivery, and the count never decreased.

**Fix.** The count is now a prediction: the highest proved count, advanced by the ranges in later blocks. Every 500 ms validators
request a proof for the queues with a committed range, and the proof replaces the prediction. Each range keeps its block number,
because one mark for a queue would never be confirmed under steady traffic. The batcher's pool already forgets a range after a timeout.

**Test.** `delivery_that_its_consumer_skipped_is_posted_again`. The tester's case `execution/release-cap-blocks-forced-route.mjs` now
fails its setup, which needs all four deliveries in one base block (see SEC-11). Its port has four payers.
A transfer follows their calls in one batch and must be in the first of their blocks, so a split by timing still fails the setup. If the validators split them, all 124 calls and
their 42,160 sends must have run before anyone relays. The port shows the bug on 8b6a3d3 (nonce 124 undelivered after 50 s), and passes, with the deliveries in four blocks.
No forced block can reach the cap now, so only the test covers the correction of a count.

**Cost.** Up to four requests a second from each validator to each chain with forced deliveries. A skipped delivery must be submitted again.

The forced route's fixes made `slow_batcher_costs_no_more_than_a_dead_one` fail, by exposing the relayer's bug STUCK-32.

**Seen failing.** A build with this fix disabled fails the test.
