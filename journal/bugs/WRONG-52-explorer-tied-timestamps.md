# WRONG-52: an address's newest messages had gaps among those of one block

A lead of a model tester of the clients, which a model developer reproduced on a devnet.

**Symptom.** An address had 40 payments from one block, and 3 later ones on another chain. The explorer's newest 25 omitted nonces 39, 35 and 33, and showed older ones.

**Cause.** It chose among equal timestamps by message id, but displayed them by nonce.

**Fix.** It chooses by the timestamp, and then by the index in the node's page. A first fix used the nonce, which counts for each channel, so a model tester
still found gaps if one block's messages had two destinations. The chosen messages of one block are still displayed by nonce, so not in the order of sending across
destinations: a page's index is not proved, and undelivered messages have none.

Payments to the sender's own address still had gaps, because the destinations list them too, with other indexes. [WRONG-61](WRONG-61-explorer-list-displaced.md) ends that.

**Tests.** The three tests of payments "with one timestamp" in `explorer.test.ts`, each seen to fail without its fix.

**Cost.** None.
