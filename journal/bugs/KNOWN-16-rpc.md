# KNOWN-16: the nodes' answers

Admitted in `calls-and-estimates.md` and `base-fee.md`, and settled by a model developer.

| Item | Result |
|---|---|
| `eth_call` on an idle chain uses another time than its block | Reproduced and fixed. A call at `latest` now always has its block's time. If the block is over 12 s old, the call also runs at the base layer's time, and a different result asks for an empty block (`WRONG-27-last-event.md`) and runs there. So a time lock still opens. Test: "a call sees its block's time, and gets a new block only if it reads that", seen to fail before. Such a call runs up to three times, and can wait for a block. If none comes within 2 s, the answer is that of the old block |
| Time-dependent estimates can be too low | No exact fix exists. An estimate holds now, a second and a minute later, as promised. A contract can spend any amount of gas at one chosen second, and the node does not know the second of execution. The only limit that always suffices is the maximum, whose cost the sender would have to hold. The result is a reverted transaction, as on Ethereum |
| A waiting legacy transaction keeps a stale priority fee | Reproduced and fixed. When its turn comes, the pool computes its fee again, and moves it to that level if it is lower. That needs no new sort. A fee that has risen stays too low, which delays only its own sender, while the price falls and so the queue is draining. Test: `a_capped_transaction_is_served_by_the_priority_fee_that_it_pays_now`, seen to fail before |
