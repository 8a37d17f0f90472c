# WRONG-1: `status` said "no messages" of a sent message

A model tester of 8b6a3d3 (status) found it, with the case `status/wait-after-receipt.mjs`. Right after the receipt, `status
MESSAGE_ID --wait` exited 0 with an empty list 15 times of 20.

## Cause

A delivery's hash is its message's id, so the destination listed the messages of its unfinalized delivery. A list counted as
proved if no entry was pending, which holds for an empty one.

## Fix

Whether a result is proved is now its own value. An unproved empty list says nothing, and a delivery's follow-on messages are not
taken for the message. `relay --message` uses the same search. The SDK reads messages only from a proved receipt of a named chain.

## Test

`bin/interlane/tests/cli/status.rs`: `a_pending_delivery_does_not_hide_its_message`. It fails without the fix. The case passes.

## Cost

`status` of a plain transaction exits 3 until it is final.
