# SEC-37: one validator made followers accept invented blocks

**Found by** a model tester with lying nodes, with its case `2-one-validator-forges-finalized-blocks.mjs`. The fix of [SEC-13](SEC-13-uncertified-updates.md) caused it, so no release has it.

**Symptom.** A correct verifier attested to a block that no base block held, and a correct operator reported its transfer as finalized.

**Cause.** A feed queues a validator's updates until a certificate authenticates them through their hash links. It removes those that another source has passed, by log index, and assumed that the indexes increase.
The liar gave its last header a low index and the earlier ones high ones. The queue then forgot the last, kept the others, and took the next genuine certificate for theirs.

**Fix.** An update whose log index is not above its parent's is a broken link. Forgetting the last update empties the whole queue. Either change alone stops the attack.

**Elsewhere.** The queue's other orderings were read. Heights increase because a lower one cuts the run first, and the hashes of an overflowed run follow the same rules. A view checks everything outside the header against that header.

**Test.** `no_sequence_of_updates_authenticates_an_invented_header` sends 500 random mixtures of genuine and invented updates while another source advances the head. It fails without the fix. The case failed before it, and passes.

**Cost.** None.
