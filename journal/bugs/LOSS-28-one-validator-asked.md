# LOSS-28: a node without retention asked only one validator whether the network prunes

**Found by** a model's reading of the fix of [LOSS-16](LOSS-16-backfill-start.md), and reproduced on real processes.

**Symptom.** One validator kept everything, and the others had pruned. A verifier without retention loaded a snapshot after 3 of 12 short outages. Its skipped blocks then depend on a backfill that pruning can overtake, as in LOSS-16; the run did not wait for such a gap.

**Cause.** The first validator to answer decided whether the network prunes.

**Fix.** The node skips blocks only if the first 2f+1 validators to answer have all pruned nothing. A liar can only make it replay, which is slower.

**Test.** `a_node_without_retention_skips_no_block_if_the_first_validator_to_answer_keeps_everything` fails without the fix. The same run now has no snapshot in 12 outages.

**Cost.** While fewer than 2f+1 validators answer, such a node replays.
