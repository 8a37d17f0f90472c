# KNOWN-13: a false commitment, and the old escrow

**Found** in the journal's own admissions (`freezing.md`, `release-log.md`), which a model tester of 8b6a3d3 collected.

## Value sent to a rollup with a false commitment: follows from the design

It needs a lying quorum of verifiers, which stands in for a broken validity proof. Their commitment may have consumed the message, and released its
value again. A refund by the source would then pay twice. Deciding which state is true is a dispute, which the brief does not include.

## One stopped rollup keeps the old escrow open: open

Reproduced in settlement: while one chain of an upgraded network has not committed under the new rules, a rollup's lying verifiers can still
take value in flight. It takes both faults, and is no worse than version 1. Governors can end it by giving the stopped rollup new verifiers, unless its data is lost.

| Attempt | Why it fails |
|---|---|
| Close the escrow without the frozen rollups | The counts are totals, so entries to the stopped rollup cannot be told from those between running ones. The closure would void real payments |
| Make old entries wait after a delay, instead of voiding them | One that nobody has relayed then blocks a channel between running chains until the stopped one returns |
| Void old entries on a channel that has carried a new one | Sound, but the liar uses a channel that has not |
| Counts for each pair of chains | Sound. They need new formats of reports and headers, and a header has no room for a bit for each pair |

These were analysed, not built. `a_stopped_chain_does_not_let_another_take_the_old_escrow` is expected to fail.

**No rule over the existing reports can fix it.** Take two histories in which rollup A sends 300 under version 1, in one to the stopped chain and in the other to rollup B. A's totals and
entry counts are equal in both, and its outbox roots are opaque hashes. B then reports that it has consumed one entry of 300, falsely in the first history and truly in the second. The base layer
sees the same figures, and must accept the true report, or a sent message never arrives. Only a proof of each old entry in B's report could tell them apart, and B's verifiers could take the value under
version 1 before any such rule applied. A lying quorum stands in for a broken validity proof, so no promise of the brief covers it.
