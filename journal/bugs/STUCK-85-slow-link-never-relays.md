# STUCK-85: `--relay` never delivered over a slow link

Found by a model tester of the clients, with `2-relay-never-submits.mjs`. 8b6a3d3 has it too.

**Symptom.** With dead relayers and a round trip of 800 ms, or a payload of 60,000 bytes at 2 Mbit/s, `status --relay` exited 3 at its timeout, and the message stayed `sent`.

**Cause.** One retry interval, 1.5 s, limited three sequential queries and the wait for their effect. Each attempt was cancelled before its submission.

**Fix.** The interval limits only the wait after the submission, and cancels no request.

**Test.** `a_message_is_relayed_over_a_slow_link` timed out with the program from before the fix. On a loaded machine, the case ends in 19 s at 800 ms, and in 35 s with the payload.

**Cost.** The turn to the base layer waits for the end of the submission through the sequencers, and for a retry interval after one that succeeded. With paused sequencers, `--relay` took 5.8 s instead of 2.5 s, in one run each on a loaded machine. A large delivery could still exceed the request timeout: [STUCK-91](STUCK-91-relay-of-a-backlog.md).
