# WRONG-68: a reverted or expired message looked like a paid one

**Found by** a model tester of 639ee01.

**Symptom.** While a message's source was pruned or down, a restarted explorer answered its id with "This transaction is final on rollup-2", whatever its outcome.

**Cause.** The destination has a receipt under the message's id. The explorer took only the id from that receipt's event, and asked the source for the rest.

**Fix.** The event's status is kept, and the page states it for every message that the source cannot prove: paid, not paid, or sent with an unknown outcome. The command line already failed with "cannot search every chain".
It answered a return's hash with "no messages", and now shows the returned message.

**Test.** The last test of `payment-lookups.test.ts` fills a segment of 32 MiB, so that every node really prunes. The earlier mock refused the destination's proofs too, and so never reached this case.
The first versions took 70 s or hung, because a node answers from its recent index for a minute after the pruning, and longer on an idle chain. The test now restarts the nodes.
