# SEC-23: repeated BLOCKHASH delayed a destination

Found by a model tester of 8b6a3d3, of the execution part.

**Symptom.** Messages that repeat `BLOCKHASH` delayed their destination's transfers by 7 s at the minimum price.

**Cause.** The instruction costs 20 gas, but hashed a key and read the trie each time.

**Fix.** A block caches the 256 entries. Results and gas are unchanged, so this holds under every rules version. The database's
other reads, of accounts and storage, go through revm's journal and pay for a cold access.

**Test.** `each_recent_hash_is_read_once` counts the cache's reads. It would not notice a database that bypasses the cache. The
tester's case `execution/backlog-delays-transactions.mjs` passes: the slowest transfer took 892 ms on a loaded machine.

**Cost.** 8 KiB while a block that uses the instruction executes.

**Seen failing.** A build with this fix disabled fails the test.
