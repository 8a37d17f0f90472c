# SEC-47: empty items escaped the size limit of a call to a batcher

A model tester gave the lead, from reading. It was reproduced in the batcher, and not tried on real processes.

**Symptom.** A chain's operator or verifier could put 3.3 million empty items into one `SubmitTransactions`. Processing them under the batcher's lock took 131 ms,
and 131,072 took 5 ms, in one run on a loaded machine.

**Cause.** The limit of 2 MiB summed only the items' own bytes.

**Fix.** An item counts as at least 16 bytes, so one chain's part has at most 131,072. A signed transaction is longer. Rollup nodes already counted replicas' items that way.

**Test.** `empty_and_short_items_count_against_the_size_of_a_call`, which failed before the fix.

**Cost.** None. A call can still have many parts, and the lock is released between them.
