# SEC-6: one verifier's false resume heights blocked rebuilds

Found by a model tester of 8b6a3d3 (byzantine).

## How it showed

A verifier stored one snapshot with two false resume heights. Even after its revocation, new replicas and rebuilt nodes
alternated between the two.

## Cause

Nothing proves a resume height, and only another snapshot could correct it. Stored snapshots were tried by their claimed
block number, whoever had signed them.

## Fix

A replay keeps the resume height between the anchor of the state's last input, which is proved, and the finalized height.
If it then misses an input, it starts again from that anchor. A descriptor must match the block that its first chunk proves.
Former verifiers' snapshots are tried only after two failed replays, and only if f+1 storage nodes list them.

## Elsewhere

That last rule also keeps one storage node from adding sources under invented keys.

## Tests

`false_resume_heights_do_not_stop_a_rebuild` fails without the fix. The tester's case
`byzantine/false-resume-heights-block-rebuilds.mjs` passes.

## Cost

After a false height, an idle chain reads the base blocks since its last input once.
