# STUCK-15: a pong between fragments closed a WebSocket

**Found by** a model tester of `8b6a3d3` under stress, with the case `stress/pong-between-fragments.mjs`.

**Symptom.** A client that answered a ping while it sent a fragmented message was disconnected.

**Cause.** soketto returns each pong to its caller, and thereby forgets that a message has begun.

**Fix.** The frame tracker removes pongs before soketto sees them, and so also takes over the check for a silent peer.

**Test.** "a pong between the fragments of a message is ignored" in `rpc-streams.test.ts` fails on `8b6a3d3`.

**Cost.** A silent peer is disconnected after 150 to 300 s instead of 150.
