# WRONG-2: `status` showed an executed payment as `pending`

A model tester of 8b6a3d3 (rpc and recovery) found it, with the cases `rpc/executed-shown-as-pending.mjs` and
`recovery/executed-payment-shown-pending.mjs`. It did so once the nodes had pruned the outbox entry.

## Cause

When no proof came, every report of the nodes was lowered to `pending`, even `executed`.

## Fix

A message is pending only if two endpoints say so. If they call it finalized, the proof is requested again for one retry interval,
and then its error is returned. Endpoints that disagree no longer count as "no chain knows".

## Test

`bin/interlane/tests/cli/status.rs`: `a_message_whose_proof_is_pruned_is_not_pending`. It fails without the fix. Both cases pass.

## Cost

`status` fails for such a message, and names the pruning.
