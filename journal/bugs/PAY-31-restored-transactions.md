# PAY-31: a restart dropped or revived logged transactions

Found by a model tester of the fix of KNOWN-3.

| How it showed | Cause | Fix |
|---|---|---|
| A funded transaction was `dropped` for insufficient funds | It was admitted again before the uncommitted block with its funding had been executed | The restore waits for the ordered inputs. If those take over 2.5 s, requests continue, and such a transaction is tried again instead of dropped |
| Three senders lost all their transactions from a pool that was 91% full | They were admitted by sender, and a pool that is three quarters full refuses new senders | They are admitted in their original order |
| One flipped bit lost every later record, and a replaced payment executed | The segment log took it for a torn write. A replacement was the only record of its predecessor's end | The synced location is stored once a second, and a replacement also writes a drop |
| After a stall of 10 minutes, a transaction that had just been sent again was dropped | A repeat did not renew its record's time | It does after 30 s; `a_late_repeat_renews_its_record`, seen to fail without the fix. Its case, which takes 10 minutes, was not run |

A bit that flips in the last second's records before a crash still loses the records after it.

While reading, we also took a transaction's first possible block from the pool instead of the time of the call. A repeat after a snapshot could otherwise have stored one that was too high.

**Tests.** "A nearly full pool is restored whole, also for a sender whose funding is not committed" in `rpc-restarts.test.ts`, seen to fail without the fix.
`a_damaged_record_costs_only_its_own_transaction` had damaged only the last record, and now damages a replacement in the middle. It was seen to fail without the synced location, and also without the replacement's drop.

**Cases.** The tester's `3-restart-drops-funded-transaction.mjs`, `4-restart-evicts-acknowledged-transactions.mjs` and `6-flipped-bit-revives-cancelled-payment.mjs` exit 0.

**Cost.** A durable write of a manifest in each second with sends. After a restart with unfinalized transactions, that chain's requests can wait 2.5 s.
