# SEC-11: the cap on releases skipped paid items

Found by a model tester of 8b6a3d3, of the leads part.

**Symptom.** One user's forced transactions made 32,768 releases. Other users' transactions in that block paid, and were skipped.

**Cause.** A forced batch could declare 1,000,000,000 gas, which pays for twice the cap.

**Fix.** No release costs less than 14,100 gas, so a rollup's forced batch now declares at most `RELEASE_CAP_GAS`, 462,028,800.
Validators also vote against a larger batch that has paid items. The ledger makes at most one release for each transaction or
entry, and its 1 MiB batch holds too few. Execution is unchanged, so this holds under every rules version.

**Test.** `forced_batch_has_too_little_gas_to_reach_the_release_cap`; the vote has no test. The tester's case
`leads/release-cap-skips-forced-transactions.mjs` now fails its setup, because one account's calls take a block each (SEC-24).
Its port gives each call its own payer, and submits all in one request. On 8b6a3d3 it leaves 20 of 20 transfers unexecuted, and now none.

**Cost.** Free deliveries into a rollup get 212,028,800 gas in a block instead of 500,000,000. That lowers their rate with long block times.

**Seen failing.** A build with this fix disabled fails the test.
