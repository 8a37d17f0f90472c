# HALT-20: a forced rejoin never resumed a pruned log if one survivor was stale

**Found by** a model tester of the fixes (operations), with the case `2-rejoin-with-stale-survivor.mjs`.

**Symptom.** One validator was down for longer than the retention, and two others then lost their data. The forced rejoin was accepted, but all four stayed at "catching up with the log".

**Cause.** A snapshot needs f+1 holders. Only one survivor had a recent one, and nobody had the entries that lead to it.

**Fix.** A forced rejoin already trusts the survivors. So a forced validator that has applied no entry for 30 s, and has seen no live one since its start, takes the oldest snapshot of the peer that has pruned most,
provided that every peer that has reached its height, or the log's tip, lists the same one. The forced validators then make f+1 holders, and the stale survivor imports it by the usual rule.

**Rejected.** Only lowering the number of holders to one. That picks a stale survivor's snapshots first, and lets one peer override another. A first version heard only peers that had reached the snapshot's height, so a liar could have named a height above the tip.

**Tests.** `forced_rejoin_resumes_a_pruned_log_although_one_survivor_is_older_than_the_retention` fails without the fix. `forced_rejoin_refuses_a_survivors_snapshot_that_another_peer_contradicts` checks its limit. The tester's case passes.

**Cost.** Such a rejoin takes 30 s longer. If the only current survivor lies, or is silent while another validator lies, the liar can supply a false settlement state, where the log stayed halted before. [KNOWN-15](KNOWN-15-votes.md) has that limit of a forced rejoin.
