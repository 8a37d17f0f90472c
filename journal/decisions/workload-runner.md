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

## An hour of load

The runner held the schedule, every signed transaction and every result until the end: about 500 bytes for each operation, and
more during the audit. An hour of the reference load is 108 million operations, or over 50 GiB by that estimate.

| Part | Options | Choice |
|---|---|---|
| Schedule | A new generator for each second; the same draws, lazily | The same draws. A stream first draws all its times and then its operations from one generator, so a copy of it runs ahead through the times. A seed keeps its schedule: the counts of a run of 1.26 million operations equal the earlier runner's |
| Signing | All during the run, which takes a core for 30,000 tx/s from the nodes; all before, into a file of 22 GB an hour | The first 16 million before, which covers every run of a minute, and the rest during it |
| Results | Checks that consume each result at once; a file | A file. The audit needs the results again after the run, and client machines must send theirs to one. An operation stays in memory 15 s after its outcome, for its duplicate and for late responses |
| Comparing with the replay | Loading results by the blocks' time, which a clock fault breaks; an external join, with a second file | Each chunk of the file is loaded just before the first block that it names. A false block number then looks like a lost transaction, which is also a violation |
| A transaction that executes twice | Remembering every hash | The last nonce of each sender, which also covers transactions that no client sent |
| Expected balances | A sample of the keys | Every key, in one pass over the file for each 16 million operations |
| Percentiles | Every value; a histogram of three digits, whose steps of 1% are too coarse for limits such as 1,000 ms | 12 bits of the mantissa, rounded up |

With lanvale.toml at 18,000 tx/s on 12 cores, one run each, the earlier runner's memory rose from 750 to 970 MiB during the load, and this one's
fell from 820 to 610 as it used its signed transactions. It took 0.82 cores against 0.74, and the audit 11.6 s against 10.5. The peak of both, 4.2 to 4.3 GiB,
is the audit's copy of the states.

What still grows with the length: the histograms of each second, the hashes of invalid transactions, 16 bytes for each base block, and every
operation that never got a receipt.

Client machines used to take whole rollups, so one of them sent the busiest rollup's half of the load from one address. Spreading every rollup over
all clients would make each follow every transaction's outcome. So the chains are laid out on a line by their share of the schedule, each client
takes an equal length, and a chain that spans several is divided by wallet.
