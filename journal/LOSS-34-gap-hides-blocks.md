# LOSS-34: a gap of a few blocks keeps the stored blocks below it from being copied

Found by a model tester of LOSS-4's copy of blocks.

**How it showed.** Only one verifier had a few blocks. Two held all earlier ones, but rebuilt nodes never got those.

**Cause.** A node serves only its newest range of blocks, and a copy extends that range downwards.

**Open.** The copy would have to find, store and serve several ranges. There was no time for an attempt.

**Test.** `blocks_below_one_that_too_few_verifiers_have_are_copied` is expected to fail.
