# SEC-40: one validator stalled the log with valid blocks of unused attestations

**Found by** a model tester with lying nodes, with its case `3-proposal-of-attestations-stalls-validators.mjs`.

**Symptom.** In every fifth of its views, one validator proposed 63,000 attestations of its own. Each block took the others 4 to 5 s, and the log made 157 blocks in 30 s instead of 569.

**Cause.** The work budget of [HALT-1](HALT-1-commitment-backlog.md) bounded only a validator's own proposals. A check cannot be interrupted, so it also took the following views.

**Fix.** Before it checks any signature, a voter counts the work of a proposal's slots, reports and attestations as the proposer's pools do. It votes to skip the view if that exceeds the budget by more than the one operation that
a correct proposer may add. This is a voting rule, so every committed block replays as before.

**Elsewhere.** Forced items have no signature for a voter to check. An epoch's end, a change and a rules signal stop at the first signer that is unknown or repeated. Both points come from reading.

**Test.** `a_valid_proposal_above_the_work_budget_gets_no_vote` fails without the fix. On a loaded machine the case had 271 blocks and transfers of up to 2.4 s before the fix, which is below its threshold, and has 582 and 0.8 s now.

**Cost.** During a rolling upgrade, upgraded validators skip a proposal of `8b6a3d3` that exceeds the budget. A faulty proposer can still use the largest correct block: about 9,000 signatures with the default parameters.
