# LOSS-34: a gap of a few blocks keeps the stored blocks below it from being copied

Found by a model tester of LOSS-4's copy of blocks.

**How it showed.** Only one verifier had a few blocks. Two held all earlier ones, but rebuilt nodes never got those.

**Cause.** A node serves only its newest range of blocks, and a copy extends that range downwards.

**Fix.** The [replay from an older snapshot](LOSS-4-replay-from-older-snapshots.md) fills any gap within the retention, and joins the blocks below it. A copy of several ranges was
not built, because the gap itself would have remained.

**Test.** `blocks_below_one_that_too_few_verifiers_have_are_restored` replaces the expected failure. It now requires every block, with the original headers and receipts.

**Cost.** That of the replay. The blocks arrive after the node is ready, and not if the replay's inputs are gone too.
