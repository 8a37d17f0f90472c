# WRONG-25: viem skipped a filter's large page

**Found by** a model tester of the clients of `8b6a3d3`.

**Symptom.** viem reported 2,500 of 12,500 logs, without an error.

**Cause.** A page had up to 16 MiB. viem discards an answer over 10 MiB and retries, by which time the cursor has moved.

**Fix.** A page has at most 8 MiB.

**Test.** "a filter's changes fit viem's limit of 10 MiB" in `rpc-streams.test.ts` fails on `8b6a3d3`.

**Cost.** A burst of logs takes twice as many polls.
