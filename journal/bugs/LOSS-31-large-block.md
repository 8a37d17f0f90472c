# LOSS-31: a block of over 64 MiB ended the copy of blocks

Found by a model tester of LOSS-4's copy of blocks.

**How it showed.** One block had 85 MB of logs. After rebuilds in turn, no node had any block below it.

**Cause.** A page was one response, and exceeded the limit of the peer protocol.

**Fix.** A page is fetched in parts of 16 MiB, up to 1 GiB.

**Test.** `a_page_that_exceeds_one_response_is_copied_in_parts`, which lowers that limit. The tester's script passes.

**Cost.** A verifier reads such a page once for each part. A lying one can make a node buffer 1 GiB for each of its four copies.
