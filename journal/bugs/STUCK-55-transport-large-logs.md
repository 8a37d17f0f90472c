# STUCK-55: a watcher over `createTransport` stopped at a large block

Found by a model tester of the clients, with `3-transport-watcher-stuck-on-large-block.mjs`. It is the rest of WRONG-25.

**Symptom.** After a block with 38,000 matching logs, viem's watcher reported no further log, and its error named no cause.

**Cause.** The transport refuses filters, so the watcher polls `eth_getLogs`, whose answer exceeded viem's 10 MiB. It then repeats that range for ever.
The node's limits on a range have the same effect on a watcher that has fallen behind.

**Fix.** After any of these refusals, the transport reads up to 64 pages of `interlane_getLogPage`, on each of which two endpoints must agree. viem's error now shows its text.

**Test.** "logs that exceed one answer are read in pages through the transport" in `payments.test.ts`, which failed before the fix. The case passes.

**Cost.** One call can hold 512 MiB of logs. Beyond 64 pages it fails as before.

**A faulty endpoint.** A tester of this fix found that one endpoint's short answer or refusal prevented the paging (`3-one-endpoint-prevents-log-paging.mjs`), and with two endpoints it was
believed. The others' oversized answers had counted as failures. They now count as a refusal, for every method, and a disagreement also leads to pages. The test
"one endpoint's short answer does not replace logs that exceed viem's limit" failed before, and the case passes in its three modes.
