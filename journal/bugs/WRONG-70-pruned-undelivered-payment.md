# WRONG-70: an undelivered payment left its sender's list when its block was pruned

**Found by** a model tester of 639ee01.

**Symptom.** After the explorer's restart only the recipient found the payment, and the heat map showed its channel as new. The command line listed it for neither party.

**Cause.** A sender is indexed by the block, and only recipients were searched for in the backlogs. The age's lookup failed, and an absent age counted as 0.

**Fix.** The Rust client scans the undelivered messages and unpaid returns for both parties. One without its block is listed as the oldest. An age is new, unknown, beyond the retention, or a time.

**Test.** The last one of `payment-lookups.test.ts`.
