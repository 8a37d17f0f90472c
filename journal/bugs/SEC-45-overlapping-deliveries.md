# SEC-45: short overlapping deliveries evicted a queue's longest one

A model tester with lying nodes gave the lead, from reading. It was reproduced in the pool, and not tried on real processes.

**Symptom.** After 150 valid ranges that began among the consumed entries, a waiting range of 200 new entries was gone, and the pool gave out 128. Anyone could so slow a channel.

**Cause.** A full queue evicted the range with the highest start, and consumed entries counted towards a low start.

**Fix.** A start counts as at least the queue's next index, so the shortest useful range goes first.

**Test.** `ranges_that_start_in_the_consumed_prefix_cannot_exclude_a_longer_one`, which failed before the fix.

**Cost.** None.
