# PAY-37: `createTransport` hid the nodes' "repeated send"

Found by a model tester of the clients, with `2-transport-hides-repeated-send.mjs`. It is the rest of PAY-26.

**Symptom.** Two processes with one key made equal transfers at the same time. All 20 got successful receipts, and 10 paid.

**Cause.** The transport counted every "repeated send" as an admission, which is right only for its own resubmissions.

**Fix.** The first submission of some bytes fails if two endpoints call it a repeat. One is not enough: a liar could then make users pay again.
Three things make the loser hear it twice:

- It asks the second endpoint only after the first has answered, and waits 250 ms after a repeat. Otherwise each process can win one node.
- Nonce reads and first submissions keep the order of `network.json`, apart from endpoints with a latency of 500 ms or more.
- The nonce is read twice, because a node reports a repeat only if it has given out the nonce twice.

**Failed attempt.** With only the first of these, the case still failed (120 successes, 61 paid). One slow answer had changed one process's ranking,
so the two shared only one endpoint. Random gas limits were rejected by reading: viem's wait returns the receipt of a replacement as a success.

**Tests.** Three new ones in `transport.test.ts`; the two about repeats failed before the fix. "a node that has just admitted a transaction counts as admitting it"
asserted this bug for two repeats. It now has one repeat in either position, and two after a lost answer. The case passes with 120 rounds,
also with a random delay of up to 25 ms in each process.

**Cost.** The two submissions of a transfer take two round trips, and a hung first endpoint delays one transfer by 275 ms. Two more nonce reads.

**Limits.** Processes that reach different nodes, as after a failover or if one of the first two endpoints lies, are PAY-25.
