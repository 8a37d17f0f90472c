# STUCK-87: one validator's false earliest height stopped a storage node's repair

Found by a model tester.

**How it showed.** All validators had pruned, and one reported an `earliest_height` of 0. A rebuilt storage node without retention copied nothing, and stayed unready.

**Cause.** Such a node skips only the blocks that every answering validator has pruned, and nothing tested the claim.

**Fix.** If the feed fails before its first finalized block, up to f validators with the lowest claims count as silent. Repair continues above the others' pruning, and returns to the gap as for any silent peer.
A validator that refuses its claimed block as pruned, and still claims it afterwards, leaves no gap.

**Limit.** A validator that claims the blocks and never answers for them cannot be told from a stalled one with the last copy. The node then repairs the later batches, but stays unready, names that validator,
and compares the blocks again after pauses that double up to 10 minutes.
This is open, and no fix was attempted. `a_member_without_retention_becomes_ready_if_one_validator_never_answers_for_its_claimed_blocks` reproduces it in simulation, and is expected to fail: the node is unready after 120 s.
The test below requires that wait when no validator answers for the blocks, so a fix must tell the two cases apart or replace that requirement.

**Test.** `a_member_without_retention_passes_the_blocks_that_only_one_validator_falsely_claims`, seen failing without the fix. The tester's case passes on real processes.
A first version of the test wiped the member, whose own validator then recomputed the pruned blocks, so that repair never stalled.

**Cost.** A stall of the only unpruned validator can make repair pass blocks and return to them.

## Closed by the retention floor

The two cases still cannot be told apart, but readiness no longer needs to. A ready node must hold only what is above the [floor](../decisions/retention-floor.md), and no claim changes that height.
Blocks below it are fetched in the background, and `interlane_storage_gap_blocks` shows what remains.

**Test.** `a_member_without_retention_becomes_ready_if_one_validator_falsely_claims_pruned_blocks` replaces both tests above. It also requires that the node stays ready.

**Cost.** Below the floor, an operator who rebuilds the holder of a last copy is warned by an alert, and no longer by an unready peer.
