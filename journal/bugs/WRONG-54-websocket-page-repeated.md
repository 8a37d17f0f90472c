# WRONG-54: a filter repeated a page that its WebSocket had delivered

Found by a model tester of the fix of WRONG-49, with the case `2-websocket-filter-repeats-received-page.mjs`. In 8 of 10 rounds, a client got a poll's answer, closed the connection, and got the same logs again.

**Cause.** The answer overtook notifications that were already counted as unsent, and its signal waited for those too.

**Fix and cost.** Those of WRONG-53.

**Test.** "A filter does not repeat logs that have arrived before its WebSocket closes" in `rpc-filter-websockets.test.ts`, seen to fail without the fix.

**Case.** The tester's case exits 0.
