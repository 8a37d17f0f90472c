# STUCK-28: a chain name with a space did not select its chain

**Found by** a model tester of the clients of `8b6a3d3`.

**Symptom.** `/Lanvale%20Pay` gave "this node has no chain".

**Cause.** The path was compared without decoding.

**Fix.** It is percent-decoded.

**Test.** "a chain's name in the path is percent-decoded" in `rpc-streams.test.ts` fails on `8b6a3d3`.

**Cost.** None.
