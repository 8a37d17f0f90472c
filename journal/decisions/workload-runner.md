# The workload runner

The runner shares one 32-core machine with the 16 nodes that it measures. It has to fund 12 million wallets within a
60 s setup, take little CPU during the load, and be unable to report a pass that did not happen.

## Twelve million wallets without a cache

An address costs one scalar multiplication, about as much as a signature (25 to 45 µs), so 12 million were estimated at
300 to 540 core-seconds.

| Option | Cost | Verdict |
|---|---|---|
| Derive each address, and cache addresses and allocations on disk | Slow first run on every machine; a 240 MB cache per seed, since the seed picks each wallet's token; invalidation | The first plan. Not built |
| Fund only the wallets that the schedule uses | Cheap | The tries would be several times smaller than the workload states. Rejected |
| Random addresses for wallets that never send | Cheap | The genesis would depend on rate and duration, so a rate sweep would need a new one each time |
| Consecutive keys: one point addition per address, one inversion per 2,048 | Within the setup times below | **Chosen** |

With the last, the whole setup of `lanvale.toml` took 10.3 to 16.9 s in six runs on a quiet machine: addresses, 41 genesis
tries, 1.3 to 2.9 million signatures, and the start of every node. So there is no cache. A test compares the incremental
addresses with libsecp256k1's.

## Signing before the start time is known

Signing during the run would take about one core at 30,000 tx/s from the nodes. But a deadline is an absolute time, so a
message cannot be signed until the start time is chosen. The runner signs local operations (92%) first, times a sample of
the rest, picks the start, and then signs the rest. If it is late, the lag counts as latency, and the report shows it as
`max_dispatch_lag_ms`. The generator then used 0.83 to 0.90 cores at both 30,000 and 45,000 tx/s, so its cost is in
sockets and timers, not in transactions.

Invalid submissions are the exception, and are signed when they are sent. "A used nonce with new content" is only invalid
once the nonce is final. Scheduled ahead, it could overtake the real operation during a stall and become a valid payment.

## How a client learns an outcome

Polling receipts at 30,000 tx/s with 10 ms resolution would be about 800,000 requests/s. `eth_subscribe` logs omit plain
transfers and reverted calls. The runner uses `interlane_subscribeOutcomes`, one compact item per finalized block, on two
endpoints per chain. With one, a paused operator would look like a stall of the network for as long as the client's own
timeout. The second endpoint also gives a free check that two nodes report the same block hashes.

When an endpoint dies, the client could resend everything that the node had acknowledged, which would improve the failover
figures. The format says that a client resends after `retry_interval_ms`, so it does not. That choice shows: the
`zone-loss-p99` of two runs was 1,075 ms with no retry and 2,456 ms with 3,014 retries.

## Checks that can fail

The audit replays the log with the product's own execution code, so a defect in that code would agree with itself. The
runner therefore keeps a second model, about 100 lines that know only "the sender pays gas, and the value ends where the
last outcome says". It is compared with every balance and storage slot that any operation touches: 1.46 million values in a
run of 1.68 million operations. It also recomputes each first message's id from what the client signed. Values that an
unfinished operation touches cannot be predicted; they are counted as skipped, not passed.

Three things are deliberately not passes: a metric that was not measured, a fault that one machine cannot apply, and a lie
during which the node sent no false message. Each makes the run exit 1.

JSON has no infinity. `null` would read as "no data", and compares as 0 in JavaScript, so an infinite latency is written as
the largest double.

## Mistakes

- The first full-size run finalized 3,329 of 30,000 tx/s. The nodes had received 4.2 cores, and compilers on the same machine
  26.8. A later run seemed to collapse at a zone loss, until the timeline showed the nodes' CPU halving two seconds before
  the fault. The report's `other_processes` figure is what tells such runs apart; figures in the documents come from runs
  in which it is 0.
- Deleting a node's directory for `wipe_disk` ran on the dispatcher's task and stopped the load for 365 ms, which the report
  charged to the network. It now runs on a blocking thread.
- The search for free ports assumed that ephemeral ports start at 32,768. On virtual machines where they start at 16,384,
  10 of 55 starts lost a port to an outgoing connection. It now reads the kernel's range.
