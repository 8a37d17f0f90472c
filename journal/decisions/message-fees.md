# A message pays its destination, as gas of the sending transaction

## Problem

A model's review of release 0.4.0 found three faults with one cause: the source was paid for the destination's work, at a fixed price.

- 600 messages of 8 million gas, for 4.8 gwei, blocked their destination's transfers and channels for over 180 s.
- The source earned the whole gas limit of a message that used 46,899 gas, and the destination nothing.
- Relayers earned nothing.

The same review proposed the rules. The table below marks where this design departs from them.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| How the sender pays | Part of `msg.value`: OpenZeppelin's bridges pass none, and it is the recipient's amount. A fee that the destination sets on arrival: a sent message could become unpayable and block its channel | Gas on the source, at the destination's price as of the anchor |
| What a unit of that gas buys (departure) | The source's base fee. A transaction has at most 2^24 gas, so at a price ratio of 800 no payment could reach the destination at any price, and at 2.1 no 8-million-gas call. A priority fee would also pay the source for the destination's gas | The transaction's effective gas price. A wallet that pays more needs less gas |
| Too little gas for the fee | Running out of gas. The sender would lose its whole limit, and each failure would count as up to 16 million gas of load, so a rising price would spread to the sources | A revert that names the fee |
| Headroom of an estimate (departure) | 50%. At a minimum of 1 wei the first step of the price is 100% | Twice the fee's gas |
| Clients at a high ratio | Raising the priority fee by themselves. A corrupt destination can report 2^40 times its minimum, and the gas cap is what bounds a sender's loss | An error with advice, and an explicit option |
| The relayer's reward (departure) | A share of the whole fee: the call may have spent it on further sends. A share of what remains: an expired message forwards nothing, so a delay would pay | The share of the whole fee, up to the part that the call cannot spend. At 10% that is the full share up to 210,000 gas |
| Forced deliveries (departure) | No reward for any. Withdrawals have no other route | A reward on the ledger only |
| The token bucket's state | A field of the channel record, which proofs and snapshots would carry, and which reverts would not restore | One storage slot of the gateway, with the time at which the bucket is full |
| The load of returns and unpaid messages | Their gas used. A corrupt peer can repeat empty returns and omit fees for free, and so could raise an honest chain's price without bound | Only what was paid. A send counts its callback in advance |
| A callback's sends | Paying their fees from the source's fee account, which earned the callback's gas. That needs the price in the stored key and a debit that the account never signed, and a corrupt peer could drain it through unpaid messages | No fee |
| The benchmark's history | Sending it at full speed. 12 million payments are 400 s of the source's target, so the run would start at a raised price, and a channel accepts only 95,000 a second | Pacing it at the target |

## Sharing execution

Prices move too slowly to protect anyone from a burst, and a channel accepts 10 s of the target at once. The batchers used to order all of it.

| Option | Verdict |
|---|---|
| Skip a channel's excess during execution | Not built. The batch's bytes and declared gas are spent anyway, and relayers would have to submit again |
| A fixed rate of deliveries | Not built. It must be below the slowest code's speed, and declared gas mostly overstates the work, so every catch-up would be slow |
| A limit on the chain's uncommitted gas | Not built. A flood of transactions would take all of it |
| **A window on the batcher's own uncommitted deliveries**, in equal shares for its queues | Chosen. It follows the real speed, and needs no change of the rules |

The test sends 600 messages of 8 million gas that loop over BLAKE2, and then 250 a second for 20 s. Every 200 ms it times a transfer on the
destination, and a payment into it on another channel. Neither has a priority fee. The machine had 32 cores and other load; each row is one run.

| Window | Flooding channels | Transfer p50, maximum | Payment p50, maximum |
|---|---|---|---|
| 1.1 billion gas | 1 | 1,537 ms, 2,096 ms | 1,744 ms, 2,296 ms |
| 1.1 billion gas | 4 | 1,693 ms, 2,835 ms | 1,988 ms, 3,985 ms |
| **550 million, and gas that waits for finality counts half** | 1 | 888 ms, 1,091 ms | 1,141 ms, 1,336 ms |
| The same | 4 | 887 ms, 1,090 ms | 1,144 ms, 1,396 ms |

The last two runs had CPU priority, and the first two did not. The destination executed about 0.9 billion gas a second in all four.

Wrong guess: that the window should follow twice the target, like the bucket. Computation runs at once the target, and a transaction waits for
the whole window. Halving it alone would hold new messages to 1.4 billion gas a second, because they spend 250 of their 400 ms waiting for
finality. `rush.toml` peaks at 1.9 billion, hence the half weight. Its 200,000 calls over a background of 3,000 tx/s had a p99 of 923 ms with all
of this change, and 970 ms on a build without fees, in one run each.

A relayer used to expect a whole delivery within its timeout, and would have moved every throttled queue to the next batcher and then to the
validators, each with a window of its own. It now expects 8 million gas.

## Known limits

- A message counts for its whole gas limit on each hop, although a hop that forwards keeps as little as 1/64 of the fee. A chain of hops
  therefore raises prices at up to 1/64 of the cost. Counting only the kept part would let it keep a bucket empty at a constant price.
- A callback's sends pay the source, not the destination. They raise the source's price, and the bucket and the window bound them.
- The destination's fee account keeps the next hop's fee if a forwarding message expires. It does not control ordering, and forced deliveries bound the delay.
- A higher fee does not pass a flood on the same channel, whose order is a promise.
- Each batcher has a window of its own, so a sender that relays to several of them multiplies the wait. This was not measured.

Wrong guess: that a payment of the history adds 24,000 gas to its source's load. The backlog was 9.7 s after 1.5 million of them, because
the contract's computation counts twice.
